# Kafka producers of a stuck table stall their node's writes to healthy tables

**Found by** a tester. It is still open.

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
