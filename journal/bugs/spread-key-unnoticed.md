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
