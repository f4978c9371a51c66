# A Kafka partitioner that spreads a key was not always caught

**Found by** a review. It is **still open** across nodes and restarts, and for the first key that a producer moves.

**How it showed.** A key's later record went to partition 1, and its earlier one then to partition 0. With a restart in between, or 131,072 other keys of any producer, both were
acknowledged and the key ended on the old value.

**Cause.** The guard is a table of recent keys in one frontend's memory.

**Fix.** The table now notes each producer's highest timestamp that it has displaced. Once a producer has moved any key, a record whose key is not in the table must be later than that,
and waits for the displaced ones to be saved. So on one node, a producer that is known to spread keys is checked however many there are.

**Why the rest stays.** A sound partitioner may be any function of the key, with any timestamps. To tell it from one that spreads a single key takes every key's last partition, for each
producer, stored before the record is. These were reasoned about, and not built:

| Option | Why not |
| --- | --- |
| Refuse what the frontend cannot vouch for | Every sound producer would fail the batches that it has under way at a failover. |
| The same, unless the partition is a known hash of the key | It still fails custom partitioners, and a spread record matches a hash by chance. |
| Keep a sample of keys in a register | It misses the other keys, and makes the producer depend on one more shard. |
| Look the key up in its log | A change names neither its producer nor its Kafka partition, and there is no index of keys. |
| An index of keys at each shard | Exact, but it grows with the keys, and an intake's batch could no longer be saved whole. |

**Cost.** A producer that moves keys, and whose timestamps do not rise from one partition to the next, can be refused though its order was sound.

**Test.** `KeyOrderTest`, and the known issue `spread-key-unnoticed-after-restart`.

**Since 0.6.0.** [Pinned tables](../pinned-tables.md) says what changed. What remains is a limit in the manual, and no known issue.

## Why state in a shard does not close it (DC3)

Let a producer send the keys A to partition 1, and then the keys B, with earlier timestamps, to partition 0. The second batch is sound just if A and B are disjoint. To decide that takes memory in proportion to A, wherever it is kept,
and A grows for as long as the client holds the second batch back. So a guard of bounded size misses keys or refuses sound producers. A bounded one in the shards would catch more restarts than today's. It was not built.
It is listed again, with `KafkaLimitsTest.aKeyThatIsSentToTwoPartitionsEndsOnItsLastValue`.

## With kafka-go itself (fixed in part)

kafka-go 0.4.47 with its default balancer wrote two values of each of 200 keys, both in one call. It sends each partition's batch on any of several connections, so the guard compared nothing: that, and not a restart, is the common case.

| Guard | Nodes | Calls refused | Keys on the old value, with no error |
| --- | --- | --- | --- |
| By connection | 1 | 0 | 97 |
| By connection (0.6.0) | 3 | 0 | 136 |
| By token, host and `client.id` | 1 | 154 | 18 |
| The same | 3 | 180 | 9 |

Each row is one run. With the `Hash` balancer, or a call for each value, nothing was refused or out of order.

**Fix.** The last rule, for plain producers whose kind of client is not known to keep to one connection. `ProducerOrderTest.alsoIfOneProducerHasSeveralConnections` shows it.

**Cost.** A kafka-go program that spreads a key now gets `INVALID_RECORD` for it, as other clients do, also if it does not care for the order. So can two such programs on one host with one `client.id`, if they place a key differently.

**What a guard in the shards would add.** Nothing here. In the last rows one node saw every batch, forgot no key and never restarted, so its guard knew all that a shard's could. kafka-go dates a record when it sends it.
So an older value that leaves a millisecond late has the later timestamp, and looks like a sound second call. Only to refuse every key that changes partition would be exact, and that fails the producers that await each answer.
A guard in the shards would still catch other clients across a failover. It was not built.

**A regression of that fix,** found by its tester on real clients (t4fix2/01). Once one key of such a circle had moved, the guard held all its displaced keys against it until the node restarted.
A mended program had up to 72% of its new keys refused. Now only a key that moves on one connection has that effect, and only for that connection, as in 0.6.0. Across connections just the key's own timestamps are compared.
The table above was measured before this change. `KeyOrderTest.aMovedKeyIsNotHeldAgainstTheNextConnection` and the test after it show it.

**A second one** (t4fix2/02): a backfill with its own timestamps could never be run again with a mended partitioner, since its first run's keys did not age. Keys of another connection now count only while that is open.
`KeyOrderTest.aBackfillCanBeRunAgainWithAnotherPartitionerOnceTheFirstRunHasEnded` shows it.
