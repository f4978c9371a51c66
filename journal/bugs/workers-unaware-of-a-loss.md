# Workers went on unaware after a restore or a recovery, or saved a checkpoint of the lost history

**Found by.** A tester.

**How it showed.** Workers processed 100 changes that a restore then took back. The Java and HTTP workers went on with no error. In other
runs the Java worker was told, but had saved a lost cursor, and its group could not go on from the backup.

**Cause.** Only a cursor shows a loss, and a group's checkpoints go back with the data. The coordinator took a worker's cursors unchecked,
or fenced it, upon which it dropped them and joined anew. An HTTP worker keeps no cursor.

**Fix.** A Java worker repeats where the log of its group's shard ended at the last answer. If the log no longer has that point, or all its
replicas have restarted since, or the worker is about to be fenced with cursors from before a recovery, the coordinator first checks its cursors as a read would. An HTTP worker's
id carries the count of recoveries. It gets `CURSOR_UNSAFE` after a recorded restore, or a recovery of its group's shard.
Its first commit under a grant from before a restart of all replicas is checked too.

**Cost.** Two messages have a new field. After a restart of all nodes, a running Java worker waits until the catalog and all its streams' shards
are up. An HTTP worker gets that error even if it had seen nothing that was lost.

**Left.** An HTTP worker from before the snapshot that has committed all its pages is told of a [rollback of whole disks](restore-is-not-noticed.md) only once that is recorded, since its requests are the same after a
restart. A lost cursor that a consumer commits without a worker makes its group unsafe until a seek.
Kafka groups have [their own entry](kafka-group-unaware-of-a-restore.md).

**Test.** `RestoredGroupsTest`.
