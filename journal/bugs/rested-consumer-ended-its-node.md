# A Kafka consumer of a wide topic that had rested ended its node

Found by a tester, on a heap of 256 MB. It went round [an earlier fix](fillers-of-a-wide-topic.md).

**Cause.** A filler took a place only if it started below the known end. After a rest that was the end from before it, so all 1,024 counted as live and read history at once.

**Fix.** A filler that starts near the known end asks for the end anew.

**Cost.** One more round trip when a live partition's filler opens.

**Test.** `WideTopicTest`, with a consumer that has rested.
