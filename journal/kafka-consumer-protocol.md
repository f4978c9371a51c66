# Topic ids, the consumer protocol, and librdkafka's tests

## Topic ids

An id is the feed's identity and number. Inside the frontend it travels as a name that no topic can have. So fetch sessions, claims and writes needed no second key, and an id never reaches a later topic of its name.

## The consumer protocol

Kafka's coordinator could be embedded, but it starts threads and wants a compacted log. Braid's members instead carry a lease beside a classic assignment, so the rules for starts, losses and lag are written once.

| Question | Answer |
| --- | --- |
| What is stored? | Only leases. The next coordinator works the targets out from them. |
| When does an epoch rise? | Only when that member's partitions change. Kafka raises everyone's, which here would store the whole group for each member. |
| What stands for a join, at which a group is told of a loss? | Any heartbeat that gains partitions. |
| May the two protocols mix? | No. Kafka converts a running group; here its members stop first. |

**A wrong step.** As on Kafka, a session began anew with each coordinator. But Braid's coordinators move with shards and slow nodes, and in 4 of 400 random runs a dead member still held its partitions a minute after the faults.
Silence is now stored in steps of 3 s, and those four pass.

The random runs check that no member's commit is taken in a partition that has been given out again. With the wait for a partition's last holder left out, 7 of 100 runs failed that check.

## librdkafka's integration tests

82 of librdkafka 2.16's tests that use a broker ran against three nodes and against one of Kafka 4.4, under each protocol. Those for transactions, ACLs, share groups, some faults and addresses of their own were left out.
The tests expect topics to appear when they are named, so their harness was made to create them, for both. Nine skipped themselves or need Kafka's scripts.

Of the other 73, Braid passes 64 under the classic protocol. Kafka passes 72, and of the last all but the parts on ACLs; one needed longer timeouts there. Five of Braid's first runs ended when the machine paused all its nodes, and were repeated.

| Test | What differs |
| --- | --- |
| 0011, 0057 | **Fixed**, and counted as passed. A refused batch did not name its records without a key, and an illegal name was reported as unknown. |
| 0034 | No reset of an offset that is out of range |
| 0055 | A write took 11.8 ms where 11 are allowed, on a busy machine. Kafka, which does not sync, missed it in two of four runs. It then uses transactions. |
| 0061, 0137 | No transactions |
| 0073, 0085 | Braid adds three headers |
| 0099, 0140 | No commit beyond the end |
| 0081, in 13 of its 23 parts | The same; no choice of replicas, ACLs, SCRAM users or changes of brokers' settings; fewer operations on the cluster; a session ends up to half a second late |
| 0045 and 0113, under the consumer protocol only | Braid gives the topics of a pattern in the first assignment, and 0045 expects a later one. 0113 saw a revocation that it does not expect, in a part that it had passed before; that was not traced. Kafka failed a later part of 0045. |
