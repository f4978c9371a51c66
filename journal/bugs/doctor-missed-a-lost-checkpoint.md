# The doctor did not name a group that was stuck on a lost checkpoint

**Found by.** A tester.

**How it showed.** After a forced recovery a group's workers got `CURSOR_UNSAFE` at every start, and the doctor had no finding for it. Of the nodes that
the recovery had left out it said "Each of its 0 shards is short of a copy".

**Cause.** The lag is counted from a checkpoint's stamp or offset, whichever history that belongs to.

**Fix.** Once the cluster has had a recovery, each round of monitoring checks older checkpoints, and Kafka offsets, as a reader's node would. The finding is
`GROUP_UNSAFE`. An answer is kept until the checkpoint moves or another recovery comes. Nothing is checked while a shard has no leader.

**Cost.** One question to each of a stream's shards for each checkpoint from before the last recovery, and for each Kafka partition in use.

**Test.** `LostGroupsTest.theDoctorNamesTheGroupsWhoseCheckpointsAreLost`.
