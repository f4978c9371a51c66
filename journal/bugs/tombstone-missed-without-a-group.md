# A consumer without a group can miss a tombstone (a limit)

**Found by** the fixer of the same miss in groups. A consumer that is over `delete.retention.ms` behind keeps a deleted key, with no error, as on Apache Kafka.

**Cause.** Its fetch is that of a new consumer which has read part of the topic and resumes. The first must be refused and the second served, and nothing in the request or the cluster differs.

These were weighed, and not built:

| Option | Why not |
| --- | --- |
| Refuse an offset before a removed tombstone, unless this node has served the client from the beginning | Every seek into the topic would fail, and so would a loader that restarts. |
| Give the records new offsets whenever a tombstone goes, as after a loss | Records would change their offsets daily, and every lagging consumer would be refused. |
| Refuse on a connection that has been reading since before the tombstone went | The consumers that miss one are those that were away. And a retry on a new connection passes. |

So a right answer to both needs the tombstone itself, which `delete.retention.ms` has asked to remove. No fix is left to try.

**Test.** `CompactedGroupsTest.aConsumerWithoutAGroupIsToldOfATombstoneThatItHasMissed`, which is expected to fail.
