# After an unnamed rollback a Kafka consumer skips (open)

**Found by** independent tests, with a snapshot and with a backup of 0.4.0. The consumer got 30 of 80 new records, and no error.

**Cause.** Offsets jump only at a recorded restore. The disks are as after a power cut, and an offset carries no evidence.

**Options.** Neither was built yet.

| Option | Obstacle |
| --- | --- |
| Jump at every start of all of a shard's nodes | It is the only whole fix. But offsets have room for about 50 of today's jumps, lag is overstated across each, and Spark stops at one. It needs small jumps, and a record that stops no group. |
| Hold a shard once a cursor shows a lost history | It does nothing where only Kafka is used, and any reader could stop a shard with a rehearsal's cursor. |

**Test.** `KnownIssuesTest.anOffsetFromAfterASnapshotIsRefusedThoughNobodyNamesTheRollback`, expected to fail.
