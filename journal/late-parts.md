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
| Withdraw a late batch of which nothing is saved | Chosen at first. No promise got weaker. |

The second has since [replaced it](#reserving-the-keys).

## Withdrawing, as it was

**How.** A part is late if a new leader finds it, or its shard has been out of touch for 2.5 s. The `Forwarder` then asks the shard to bar its numbers. That is a register, so a deposed leader's copy
cannot be saved either, and the answer says for good which parts are saved. One entry of the intake then takes the unsaved batches off their producers' marks, and numbers all other barred parts anew (`Withdrawal`).
A producer that still waits sends its batch again.

- A mark is wound back, not restored from a copy, which would double the marks' bytes in every round. A batch is finished if its mark has moved on, or is a kafkajs producer's that reuses numbers.
- A shard that has kept newer writes behind the part, as on full disks, declines the bar.
- The 2.5 s double with each withdrawal until a part is saved quickly. Otherwise slow disks would have every batch withdrawn.

**A wrong guess.** The bar alone was to be enough. But a copy that waited in a cut link arrived before the request for it. Copies of parts now have deadlines, like all others.

## Reserving the keys

Withdrawal left the batch that is saved in part. Of the three promises, the one that may give way is the one that costs only time. So a round is now a two-phase commit.

1. The intake sends each shard the 48-bit hashes of its keys in the next round (`Reserver`). The shard commits them as a register.
2. The round's entry is the decision. Deadlines are checked just before it, and a batch of which a shard has not answered stays out.
3. A reservation that is over 0.5 s old, or that a new leader finds, makes other writes of its keys wait (`Reservations`). It ends when the part is saved, or the intake says that none will come.

A committed round can then be finished however late. That deleted `Withdrawal`, the bars, `OwedParts`, and a new leader's wait of up to 2.5 s for the intakes.

| Trap | Rule |
| --- | --- |
| Two intakes wait for each other's keys | At a shard, parts go in the order of their reservations. |
| A slow intake always has an overdue reservation for a busy key | While one holds up a write, that intake gets no later one. |
| A leader without a majority reserves keys, and can never decide | It always asks its own shard too. Only a round that is in its commit as the majority goes can hold keys. |
| A shard whose entries take over 2.5 s counts as stalled before it answers | The patience with it doubles. |
| A round's number is used again after it was given up | A reservation also has a random id. |

**Cost.** One more entry in each shard of a round, and a direct call to each of their leaders, which passes no proxy. On six nodes that shared three cores of a busy machine, in one run of each:

| | Before | After |
| --- | --- | --- |
| One record at a time, median | 4.1 ms | 7.0 ms |
| 400,000 records from idempotent kcat, three times | 2.6, 1.4, 1.3 s | 3.2, 1.9, 2.0 s |

Large clusters were not measured. While an intake is out of reach, a write of a key that it had under way waits, and with it a library writer's later writes to that shard.
