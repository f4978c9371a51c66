# A user's topic could be promised compaction by its name

**Found by** a reading of the manual.

**Cause.** Any `*.heartbeats` was taken for a topic of MirrorMaker.

**Fix.** Only MirrorMaker's own client may ask that. Its fixed names, and `retention.ms=-1` for Streams' repartition topics, stay accepted and **not honoured**. Honouring them is a feature, and refusing them would stop programs that work and that fail aloud if they miss a record.

**Cost.** None with the manual's settings.

**Test.** `ProducedRecordsTest.settingThatBraidWouldNotHonourIsRefusedByName`.
