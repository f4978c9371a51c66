# An independent test of compacted topics and changes of topics

The promises were taken from docs/kafka.md. Real nodes ran on three busy cores, with the Java client 4.4 and librdkafka 2.14.1. The model of a partition is the list of its acknowledgements.

## What was checked

1. An offset names the record that was acknowledged with it, for ever, and a reader's offsets rise.
2. A reader misses a record only if a later one has its key in a compacted topic, or if it is a tombstone older than `delete.retention.ms`. No deleted key comes back.
3. No record below a deletion is given, and a consumer there gets an error. So does one at an offset that has expired, was lost, or is of an earlier topic of the name.
4. Running groups of both protocols miss nothing in added partitions, nor in a topic that is made again.
5. A change of `cleanup.policy` revives no value and hides no expiry. `retention.bytes` takes no value, and `min.compaction.lag.ms` holds.

## Runs

| Run | Build | Its own verdict |
| --- | --- | --- |
| Deleted records, added partitions and compaction, then a forced recovery of shards whose catalog survives (6 nodes) | 262131d1 | **FAIL**, 9 of 130 checks |
| The same | a7327d8a | PASS, 130 checks |
| The same across a restore (3 nodes) | 262131d1 | PASS, 60 checks |
| Topics that 0.6.1 wrote, then compacted, cut, grown and made again; changes of policy | 262131d1 | PASS, 36 checks |
| Storm, seed 1: 88,318 records; 3 kills, 4 restarts, 2 pauses, 3 moves; 4 deletions, 11 growths, 6 lives of a topic | 262131d1 | Could not finish. Its 7 groups and 114 scans were right. Then the script found no tombstone to plant an error in. |
| Storm, seed 2: 73,288 records; 3 kills, 2 restarts, 2 pauses, 3 moves; 4 deletions, 10 growths, 5 lives | a7327d8a | PASS: 7 groups and 83 scans, of which 47 crossed compacted gaps |

Two earlier starts ended in their set-up: 0.6.1 has no `table set`, and another process held a port.
The storms had `cluster.moves=true`, Java's fetch sessions, and topics in `auto`, `zstd` and `gzip`. The checker noticed each planted error: a lost tombstone, a repeat, a swap, a shift and a group's skip.

The load was light, about 600 records a second, and only librdkafka wrote. A group may repeat records after a new assignment, so repeats count only within one.
Not tried: moves together with a loss, groups across a loss, cut links, a secured cluster, and a loss of the catalog alone.

## Finds

**A partition that nobody could read from its beginning.** Records were deleted below 70, and a recovery then kept only 50. The catalog still had the start 70.
The earliest offset was 50, where the gap begins, and a fetch at 50 was refused as deleted, also once new records had come. ListOffsets compared positions and the fetch compared offsets.
Both now go through the partition's numbering, and so does a fetch's log start (`DeletedLossesTest`). An acknowledgement still names 70 as the log start.

By reading, not by a run: deleted records that a recovery keeps *after* its safe point get new offsets above the start, and so are readable again.

**Any token could read a node's free bytes,** by DescribeLogDirs or an empty `MeasurePartitions`. The manual gives the metrics and the status page, which have that figure, only to a right on `'*'`, and Apache Kafka asks for a right on the cluster.
The request now needs that right, and Kafka's clients get `CLUSTER_AUTHORIZATION_FAILED`.

**A node ran out of heap in `AllLimitsTest`,** whose names had just been raised from 128 to 249 characters. That run shared three cores with MirrorMakers and brokers, and the catalog had reached term 17.
Alone on those cores the test passed, in 159 s. The cause was not traced, and names of 128 were not tried under that load.

## A second reading of the changed tests

| Test | As strict as before? |
| --- | --- |
| MirrorMakerTest's three successors | One check was lost: that a mirror with *default* settings stops at uncompacted progress, which is the case of an upgrade from 0.6.1. It passed when it was put back, but too late to land. All others are there, and the restart test is stricter. The missing partition is now of a hashed table, since a pinned one would grow. |
| StreamsTest | Yes. A refusal became a test of the feature, with exact counts. |
| ProducedRecordsTest | Yes. Settings that are now honoured went to the accepted ones, and three bad values took their place. |
| TopicSettingsTest | Yes. Only a call changed. |
| WritingTest | Yes. It checks the message where it checked the exception's class, which the product changed on purpose. |
| DefinitionsTest | Yes. Both limits are still tried from beyond, and an emptied node must now copy the full catalog. |
| HiddenFeedsTest | No. Its exception for `MeasurePartitions` is gone again. |
| PartitionReading | Yes. It names the view that pinned topics now read. |
| The Kafka fuzzer | Yes. It gains real settings. Its DeleteTopics, which is new, never names the table that has records. |
| AllLimitsTest | It had not followed the limit on names, and now does. |
