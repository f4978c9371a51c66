# Moving partitions between logs

## The problem

A cluster's shards were fixed when it formed. Twelve are too many for a short wait on three nodes, and leave nothing for a 37th node.
On 48 servers the busiest worked twice as hard as the mean, and a new node copied history before it helped. All of that needs one
operation: a range of partitions passes to another log at a stamp, and no history is copied.

## Two designs

**Logs that end.** A shard has one range of slots for life. A move ends some adjacent shards and begins new ones over the same slots.

**Shared logs.** A few logs last for good, and fixed slots pass from one to another, and perhaps back.

`experiments/moves/model.py` visits every state of both, for three changes, one reader and up to two moves. Any message may be lost, late
or repeated, the controller may crash at every step, and a forced recovery may cut any tail off any log or the catalog.

| | One recovery | Two recoveries |
| --- | --- | --- |
| Logs that end, a split | 7,704 states, sound | 71,477: a successor is given up if the catalog and its giver both lose the move |
| Logs that end, a merge | 39,073, sound | 443,898: can stall, see below |
| Shared logs, there and back | 147,538, sound | 2,958,165: both of those, and **a write saved twice** |
| Shared logs, two givers | 39,073, sound | 443,898: can stall |

Shared logs also need one more rule, or a late copy of a batch is saved again when its slots return. Neither counterexample says that
they cannot be made right. The spike passes an eighth of one log's slots to its neighbour (medians of two runs, on a busy machine):

| Written partitions in both logs | Logs that end | Shared logs |
| --- | --- | --- |
| 2,500 | 0.7 and 0.8 ms, 17 KB logged | 0.3 and 0.4 ms, 1 KB |
| 40,000 | 7.6 and 6.3 ms, 305 KB | 2.9 and 3.5 ms, 20 KB |
| 400,000 | 204 and 213 ms, 3.6 MB | 85 and 63 ms, 231 KB |

So shared logs are two to three times cheaper for a small shift. Logs that end were chosen all the same, because nothing about a shard
ever changes but its end:

- The part of a request that goes to a shard is the same for ever. A retry sends the same bytes to the same shard until it hears
  "saved" or `MOVED`.
- A successor starts as a shard that has trimmed everything. Sequence numbers, counts, exact expiry and the files' format needed no change.
  A shared log would have to take foreign partitions into the middle of its history, and every count would have to know when.
- An ended shard answers for its own history, sessions and epochs, and goes whole when retention has emptied it.

The price: slots that stay on their nodes wait too, a move costs time for each partition that was ever written in it, and ended shards stay
as idle Raft groups for the retention.

## The rules, and what breaks without each

| Rule | In the model without it |
| --- | --- |
| An ended shard answers a repeat before it says `MOVED` | Saved twice |
| A successor begins above every predecessor's end | Lost |
| An ended shard lets no merger pass its end | Skipped |
| A shard that is recovered during its move serves nobody until it has ended | Skipped |
| An ended shard tells a catalog that has lost the move | Lost |
| A lost end is put back at the stamp that a successor knows | Lost, with two recoveries |

The controller also starts its steps again if a recovery comes between them. The model does not show that to be needed.

Each shard ends at its own stamp. A common stamp for a merge was the first idea, but an ended shard would then have to serve past
its own end to those mergers, and only those, that know the map. Changes that reach the log after the end are void when applied, so the leader
needs no state for an end that is on its way.

## What the simulation found and the model could not

- **A silent gap from earliest.** A size limit trimmed a successor while its ended shard kept older changes, and a reader got sequence number 1 and then 11.
  Making the successor wait for the ended shard, or forcing that to trim, would tie one replica set's disks to another's. So the ended shard asks
  its successors what they had passed over at the reader's start (`SuccessorStarts`). The first fix did that by table, and hid a long-lived table's
  changes behind a short-lived one's trim. It is by partition now.
- **Offsets changed in vain.** A forced recovery of a shard that had ended whole, or had not begun, gave all later Kafka offsets a new era. Whether a
  recovery can have cost changes depends on the map of that moment, so it is stored with the record (`Forced.ofChanges`).
- **A snapshot expired in vain.** An ended shard gave up its latest values once a successor had trimmed a file, which held only another table.
- **A writer was not told** when a restore brought back a shard that it had left. It now remembers its last 256 ended sessions.

An ended shard that loses changes in a forced recovery leaves a gap in the sequence numbers, since its successors still count them. Kafka's offsets cannot cross
a gap, so that Kafka partition then begins after it.

The checks that had to change with the design: such a gap is allowed; a successor may go on until its ended shard's recovery is recorded; a writer
may be told once in vain after a loss, if its slots have moved, and in whichever shard has them then; an ended shard has a start for each partition; and the operator of a series of losses repeats the recovery while lost successors turn up.

## On real processes

One run, with `cluster.shards=auto`, on a machine with twice as many busy threads as cores: 3 nodes grew to 6 and lost their founders, at 5,000 writes a second over 40,000 partitions.
One shard split and merged again. All 794,913 deliveries were right, also for a team that went back across both moves. The longest waits in the seconds
of the moves were **391 and 234 ms**, against a goal of 100. The new nodes had only just started. The time was not profiled.

## What remains

- A merger opens all its subscriptions anew when one of its shards ends. That is too much for a whole feed on hundreds of shards.
- Groups and Kafka's intakes stay in the founding shards, so they spread over no more leaders than there are of those.
- `ShardMap.at`, `before` and `after` take time for each shard in the map. Nothing above a few dozen ended shards was measured.
- A recovery of the catalog can turn up lost successors that are stuck too. The operator must run it again, and the command does not say so.
- Disks that are rolled back without a word let shard numbers be used again, for other slots.
- After a loss of the catalog nothing moves until every node is up or removed, since only then are the used shard numbers known.

The faults that random runs found later are in [losses across moves](losses-across-moves.md).
