# A failed or dead Kafka producer's write landed over a newer value

**Found by** a reading of the code, and then shown on real nodes. The last section has the present fix.

**How it showed.** In a pinned table beside a flood, a dead producer's record was saved 8 s after its successor's. In a hashed table, 8 to 14 of 60 keys ended on a value that had failed in an outage.

**Cause.** A pinned round waited at the gate after its deadline was checked, in the queue of its first table and of no token. An intake's parts have no deadline, and raced with other writers when their shard returned.

**Fix.** A pinned submission passes the gate first, for its own token and tables. Its deadline is checked when its entry is proposed.
A shard's new leader fetches the intakes' parts before it takes other writes, as it did only after a cold start. A leader that has refused a part, as on full disks, keeps newer writes behind it (`OwedParts`).

| Option for the parts | Why not |
| --- | --- |
| A deadline, like any write | A dead producer would leave half a batch. |
| Drop the changes whose keys have been written since | A producer that still retries would be told that they are saved. |
| Shards wait for an intake without end | One shard's outage would stop all. |

**Cost.** Where hashed tables have had idempotent producers, a change of leader delays writes by a round trip and an entry in each intake's shard, and by 2.5 s if one of those is down.

**Test.** `LateKafkaWritesTest`.

## A batch that went down with its intake

A round that was under way when its intake's shard went down, or was cut off, was forwarded when that returned.

**Fix.** [A late batch of which nothing is saved is withdrawn](../late-parts.md). Every batch, also a fetched part and a pinned round, now passes one check of its deadline, bars and losses (`LogEntrance`).

**Cost.** A round has about 12 bytes more for each batch, and 2 for each of its shards. An intake's first part for a shard's leader is sent twice, to learn that leader's time. After a failover with unsaved parts,
three more entries come before they are saved, and up to 2 s if another of their shards is down. A shard's new leader waits for that too.

**Test.** `IntakeOutagesTest`, of which three cases failed before. On six real nodes, 13 of 13 keys ended on the failed value before, and none after.
Six librdkafka producers then wrote 154,488 records through eight outages, each once and in order. Each was one run.

Parts belong to no token at the gate, since one holds the changes of many.

## A batch that was saved in part

Such a batch was still finished over newer writes, and so was one whose other shard was down when the intake returned.

**Fix.** [Shards reserve a round's keys before it is committed](../late-parts.md#reserving-the-keys), which has the costs. It replaces both fixes above for hashed tables.

**Test.** In `IntakeOutagesTest`, `theRestOfOneThatWasSavedInPartComesBeforeANewerWrite` and `noPartOfABatchIsSavedWhileOneOfItsShardsIsCutOff`; all four cases failed before.
They replace `norDoesOneThatWasSavedInPart`, which nothing could pass: it had the newer write acknowledged during the cut, and yet wanted the cut-off part before it.
On six real nodes, four librdkafka producers wrote 37,915 records through six pauses of one or two nodes, each once and in order.
