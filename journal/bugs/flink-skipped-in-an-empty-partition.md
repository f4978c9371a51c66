# A resumed Flink job skipped the expired records of a partition that had been empty

**Found by** a tester: none of 100 records, with no error.

**Cause.** Flink's checkpoint holds "earliest" until a partition has given a record.

**Fix.** The manual names the start `OffsetsInitializer.offsets(Map.of())`, which looks up real offsets once. With the default start it stays **open**, and the script still shows it: that job asks just what a new one does. By its code, so does MirrorMaker.

**Cost.** None.

**Test.** `FlinkTest.aJobThatResumesSkipsNothingInAPartitionThatWasEmpty`. `aJobWithTheDefaultStartSkipsNothingInAPartitionThatWasEmpty` is expected to fail.

**On Apache Kafka 4.4** the same job also got none of the 100 records, and no error (one run). To refuse it, Braid would have to refuse `earliest` to every new job that reuses a group's name.
