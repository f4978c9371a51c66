# A Kafka consumer that caught up on a wide topic still ended its node

**Found by** a tester, after [two](fillers-of-a-wide-topic.md) earlier [fixes](rested-consumer-ended-its-node.md). One consumer read 900 MB
in 1,024 partitions from a node of 256 MB. It slowed to a crawl after about 160,000 of 450,000 records, and the node ended with `OutOfMemoryError`.

**Cause.** The earlier fixes bounded the fillers that are behind. This memory belonged to those that had caught up. Each expanded its pages in its
reader's own buffer, which keeps the size of the largest page and refers to the last piece. A filler stays open while its consumer polls, and
nothing counted that. In a heap dump 363 readers held 170 MB in this way.

**Fix.** All fillers of a node expand their pages in one buffer, as the HTTP frontend does. They share a loop, and finish a page before they yield.
A search by time has a buffer of its own, but closes its reader with the answer: three searches of all 1,024 partitions left the same node running.

**Cost.** None. The tester's consumer now gets all records in about 25 s.

**Test.** `WideTopicTest.partitionsThatHaveCaughtUpKeepNothingOfWhatTheyRead`.
