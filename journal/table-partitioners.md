# A table has a partitioner

**The problem.** The guard of a pinned table judged each client by its own keys ([the earlier design](bugs/two-partitioners-split-a-key.md)). So up to 11 keys of every new producer passed unchecked, and three rounds of fixes had added standing producers and two hashes at once.

**The rule.** The table has candidates, and each key narrows them before it is saved. After 24 keys, a key that fits none is refused. Before that it leaves none, and the table takes any partition.

| Question | Option | Verdict |
| --- | --- | --- |
| Where is the rule kept? | In a shard's register, as before | After a restart a node must ask that shard. If it is down, either all partitions wait or keys pass unchecked. |
| | **In the catalog** | Chosen. Every node has a copy, and status and the doctor see it. Candidates only get fewer, so a stale copy never admits too much. |
| How many first keys? | Until chance is below 2<sup>-24</sup>: 8 with 8 partitions | A copy of a topic of 4 partitions into one of 8 fits half of the time, so one in 256 would be locked to a wrong hash. |
| | **24** | Chosen. |
| Does a batch wait for the count of keys? | Yes | A table of few keys would need the catalog for each new one. |
| | **Only if it rules out a hash** | Chosen. That happens twice at most. |
| And if the catalog is down? | Refuse with a retriable error | A plain producer's later batches would pass the refused one. |
| | **Wait** | Chosen. |

Only the chosen options were built. A table of an earlier release takes its rule from its old register at its first key.

With real Java, librdkafka, sarama and kafkajs producers, each in turn first with 30 keys, the table learnt the right hash, the others had their misplaced keys refused, and no key was split.

**Cost.** A program that uses a stock partitioner at first, and chooses partitions later, is refused until its table is set to `any`. Two stock partitioners within the first 24 keys still split keys; the doctor then names the table.

A hashed table learns nothing, since different hashes are sound there. A declared hash replaces its guard of recent keys, and is exact.

## Topics that do not join

A hashed topic's placement follows from its tables' ranges, and some cannot match others of their size ([why](key-placement.md)).

| Option | Verdict |
| --- | --- |
| Refuse to create such a table or feed | Stops users who have no Kafka client. |
| No topic for any but the usual placement | Needs no comparison, and holds in any order of creation. But it takes the topic from every table partitioned by prefix, and from most feeds of an odd size, though they have nothing to join. |
| **No topic if the doctor would name it** | Chosen. `--unaligned` gives it one. |

**What is left.** An unusual topic that came first keeps its topic when a usual one follows, and a pinned table can differ from a hashed one. The doctor names both.

No fix is left for these. A table by prefix must keep a prefix's keys together, and a pinned one must follow its producer, so neither can place keys as a usual table does. A record that has an offset cannot move. That leaves refusals, and a request never says that two topics are joined. To refuse the later, usual topic would let one odd table take the topics of all tables of its size.
