# What an intake does with a part that is late

An idempotent producer's batch for a hashed table is committed in its intake's shard, and then forwarded in parts. If the intake was lost in between, the parts went out when it returned,
over whatever others had written since. On six real nodes, with two of the intake's paused for 10 s, 13 of 13 keys ended on a value whose write had failed.

Three promises meet here: a batch is whole, a failed write never lands over a newer one, and one shard's outage does not stop another. They cannot all hold for a batch that is saved in one shard
while another is cut off. They can for a batch of which nothing is saved, and that is the usual case: the round that a leader appends without a majority is committed only on its return.

| Option | Verdict |
| --- | --- |
| Leave out the changes whose keys were written since | Half a batch. It needs a search of history by key, and a retry would have to bring back what was left out. |
| Announce each round's keys to its shards, which hold back other writers of those keys | The only complete one. It costs a round trip in every round, and a hot key would stall every writer of its shard for the whole outage. |
| Shards take no writes to a table while its intake is silent | The same stall, for all keys. |
| **Withdraw a late batch of which nothing is saved** | Chosen. No promise gets weaker. |

The first three were reasoned about, and not built.

**How.** A part is late if a new leader finds it, or its shard has been out of touch for 2.5 s. The `Forwarder` then asks the shard to bar its numbers. That is a register, so a deposed leader's copy
cannot be saved either, and the answer says for good which parts are saved. One entry of the intake then takes the unsaved batches off their producers' marks, and numbers all other barred parts anew (`Withdrawal`).
A producer that still waits sends its batch again.

- A mark is wound back, not restored from a copy, which would double the marks' bytes in every round. A batch is finished if its mark has moved on, or is a kafkajs producer's that reuses numbers.
- A shard that has kept newer writes behind the part, as on full disks, declines the bar.
- The 2.5 s double with each withdrawal until a part is saved quickly. Otherwise slow disks would have every batch withdrawn.

**A wrong guess.** The bar alone was to be enough. But a copy that waited in a cut link arrived before the request for it. Copies of parts now have deadlines, like all others.
