# A failed or dead Kafka producer's write landed over a newer value

**Found by** a reading of the code, and then shown on real nodes. One case is **still open**.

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

**What is left.** A round that is under way when its intake's shard goes down, or is cut off, is forwarded when that returns. A healthy shard cannot know of it. It must drop the part, save it late, or have waited,
so whole batches, order and independent shards cannot all hold. To announce each round's keys to its shards before the commit would narrow the wait to those keys, for a round trip in every round. That was not built.
`KnownIssuesTest` shows the case. The parts also still belong to no token.
