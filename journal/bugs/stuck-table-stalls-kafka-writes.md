# Kafka producers of a stuck table stall their node's writes to healthy tables

**Found by** a tester. The last section has its fix.

**How it showed.** Two of six nodes of 256 MB were killed, so that half the shards had no majority. Plain kcat producers then sent 10 MB each to tables there, all through one node.
Others wrote to a table of a healthy shard:

| Stuck producers | Kafka, 100 KB | Kafka, 100 bytes | HTTP at that node | HTTP at another |
| --- | --- | --- | --- | --- |
| 8, of one table | No answer | Saved | Saved | Saved |
| 40, of one table, with batches of 16 KiB | No answer | Saved | Saved | Saved |
| 40, of eight tables | No answer | No answer | 429 | Saved |

The large records were answered within a second of the cluster's being healthy again. Release 0.4.0 has the first row too; the others were not tried on it.

**Cause.** A write that has started counts as work in the `MemoryBudget` until it is saved, and that budget assumes that work ends. An account with nothing under way finds room only while all work is under three eighths of it.
Stuck writes take that room in several ways:

- A connection's account is known only once its first write has started, so each new connection passes for a newcomer.
- Requests of up to 32 KiB are admitted up to half the budget, whatever their account holds.
- A request is admitted by its length, and counts three times that once it is decoded.
- Each stuck table is a newcomer of its own.

**Fix.** One was tried and not kept: the account was read from the first topic of the arriving frame. That cured eight producers of one table. But large records still stalled beside 24 of them,
beside eight with batches of 16 KiB, and beside eight of eight tables. A whole fix must keep writes for a shard without a leader out of the budget, and must not refuse a plain producer's batch in a way that repeats or reorders it.

**Test.** The known issue `stuck-table-stalls-kafka-writes`, which shows the first row.

## The second fix

A connection whose batch has waited for 0.5 s asks whether that shard has a majority. If it shows none in 3 s, the connection's writes are stuck (`StuckWrites`). They leave the work, and become a share that can be evicted.
Once a quarter of the budget is stuck, large requests for those tables wait in their sockets, and small ones come one at a time. The table is read from the request's first bytes (`WriteHead`).

**A wrong guess.** That alone hung up on 13 of 20 producers in a simulated outage, which had all got through before. A new connection's first write waits for other nodes, and meanwhile counted only a third of its size. It now counts in full.

On six real nodes of 256 MB, before that correction, in one run of each:

| Stuck producers | Slowest 100 KB record for a healthy shard, before | After |
| --- | --- | --- |
| 8, of one table | No answer in 25 s | 3.4 s; 10.5 s while 40 killed producers still held memory |
| 40, of one table, with batches of 16 KiB | The same | 6.2 s |
| 40, of eight tables | The same | 3.1 s, with 39 hang-ups |

With the correction, the three floods in a row gave 6.3 s at most, and 54 hang-ups.

**Cost.** A producer with stuck writes is hung up on if the budget overflows, or after 30 s if half of it is spent. That uses up a retry, and repeats what its unanswered batches had saved in other shards.

**Test.** `KafkaFloodTest.writesThatWaitForAShardWithoutAMajorityLeaveRoomForOthers` and `andAreSavedOnceWhenItIsBack`. All four cases failed before. They replace the script.

**What is left.** The first seconds, and large requests for the healthy shards of a stuck table. Writes with `acks=0` stay work, since to evict them would lose them (`writesWithoutAcksThatWaitForAShardStallNoOthers`, expected to fail).
The same holds for the connections of such producers that have exited (DC31, JN36). Memory and sockets are finite, and an outage is not. So a node must in the end drop such records or keep clients out, and it does the second.

**A regression of this fix,** found by its tester: 60 plain producers on heaps of 256 MB saved 386 and 156 records twice in an outage of 43 s. The sweep for stalled clients hung up on them after 30 s, though nobody needed the room.
Such a share is now evicted only if the budget is exceeded (`MemoryBudgetTest.oneThatWaitsForTheClusterIsEvictedOnlyIfItsRoomIsNeeded`). The tester's script then saved 180,000 records once each, in one run.
