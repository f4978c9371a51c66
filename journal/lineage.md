# Which history a cursor belongs to

**Problem.** Three wrong answers had one cause: a cursor was a position and a count of forced recoveries, and nothing else.

| Case | What a reader got |
| --- | --- |
| All disks restored from a backup | Its cursor was accepted, and new changes below it were skipped. Nothing is recorded, since a restore looks like a restart. |
| A forced recovery from a deposed leader | Uncommitted entries appeared behind cursors that were still accepted. |
| `earliest`, with shards trimmed to different stamps | It began above the highest trim of any shard: 0 of 621 changes in one case, and nothing at all after a clock had been ahead. |

Each was reproduced first as a story in `LostHistoryTest` or `UnevenTrimsTest`; ten of their first fifteen cases failed on 8cb17c9.

## Telling histories apart

| Option | Why not, or why |
| --- | --- |
| A counter of restarts | It repeats after a restore. |
| A random epoch of the cluster, in the catalog, at each start from disks alone | Every shard would wait for the catalog after a power cut, 2,000 shards would write 2,000 records, and the list could never be pruned. A merger on a node that has not heard would go on into the new history. It misses a deposed leader's entries unless the safe point is pessimistic. |
| The epoch of the stream's home shard alone | No layouts to think about. But an idle shard may be restored to a lower stamp than the home, and with a slow clock its new changes then fall behind an accepted cursor. |
| **A random id for each term, summed over the view's shards at the cursor's stamp** | Raft's log matching, with a term that cannot repeat. It needs no catalog, no operator and no knowledge that anything happened. 16 bytes for each election in a checkpoint, 4 in a cursor. One mismatch in two billion goes unseen. |

The count of recoveries stays. Kafka's offsets need it, so do short cursors, and it covers a shard that a stream has since given away.

**Where it is checked.** Pages carry the sum, and end where any of its terms does. A subscriber compares its own with the ring's
when it boards a flow, which costs no message. Only when the ring cannot tell, or disagrees, are the shards' leaders asked.

**Wrong guess.** At first a page could span elections, and said only from which stamp on its sum held. I expected the questions to
the leaders to be rare. But every reader that resumes after a failover stands just before an election. In `OneSilenceTest` they
dialled the dead leaders, and 107 to 234 of 15,600 deliveries missed its 0.7 s. Cutting pages at every term, with a first empty page
for the start, removed the questions and a field.

**A lost move.** The sum says nothing of the catalog. A backup can have a move's fences and lack its outcome, and then the shards' logs are the same in both
histories. In seed 6503162 a reader went on from a hand-off that no longer existed, and later got another with the same number. So a stream's sum now includes the
stamp of its last hand-off, and passing one changes the sum in a way that a client can compute. The layout's number would not do: it is used again, and a merger
knows only the layouts that concern its own stream.

**The safe point of a recovery** is the survivor's last known commit. A restarted survivor knew only its checkpoint, so the audit saw
a safe Kafka offset refused. The journal's records of entries now carry the commit index. Cursors do not depend on it: their sum is exact.

**Kafka offsets** have no room for a random part: 9,223 eras fit, and they must rise. So a restore takes one command. The point
that it records is where each log ended at its last start with no trusted voter, so writes before the command do no harm.

## Late copies of lost writes

A batch that was acknowledged and lost could reach the recovered shard again, from a paused gateway or a healed link, and was the
next in its lane. Refusing every older lane for good was simplest, but failed the waiting writes of writers that had lost nothing.
Instead a batch names the recoveries that its writer knows. A live writer learns of the new one and sends again, with what it has had
acknowledged *now*. That number used to be fixed when the batch was made, which could also leave a lane out of order for ever.

## Earliest

| Option | Why not, or why |
| --- | --- |
| The highest trimmed stamp, as before | Hides retained changes of other shards. |
| Start before everything, and never expire | A slow reader would skip what is trimmed under it. |
| Each shard's trim point in the cursor | It grows with the shards. |
| **One stamp, at which every shard's log says what it had given up** | 8 bytes. Every replica leaves out the same changes, and a later trim is an error. |

The log entry that moves a shard's start is written only when such a reader opens. Deriving it from trims was tried on paper: replicas that
loaded different old checkpoints would have disagreed. The same stamp can serve retention by table, and its sign bit is kept for snapshots.

A Kafka partition cannot do this. Its offsets are dense, so the retained changes below another shard's trim have no number that an
expired consumer does not also hold. By size that is what Kafka does. By time it depended on clocks: the audit got 7 of 100 fresh
records. Refusing to trim a stamp from the future would let one clock fill the disks. So the catalog's leader closes all shards at the
highest stamp a hundred times in a retention.

## What the wider simulation found

| Seeds that failed | Cause |
| --- | --- |
| 2 of 6,000 | After a forced recovery the survivor is the only voter, so its clock alone was the majority that trims. Nine days ahead, it deleted everything. |
| 2022277, 2023790 | A forced recovery was answered before it was on disk. The survivor crashed, and the old majority came back with what had been given up. The answer now waits for the new era's first commit. |
| 14 of 4,000 | After a restore, an intake sent its open rounds again, behind newer writes. See [kafka-writes.md](kafka-writes.md). |
| 1 of 8,000 | A move's stamp could lie below an acknowledged change of a fast shard, which then went to a stream whose end a reader had taken. A reader of all streams had always hidden this by closing the homes. |

Two more of 100,000 seeds failed in the checker. One run ended half a second after healing, before a reader of lost changes had reconnected; it now
waits for that reader. In the other, a stream had given the damaged shard away, and got a change of another recovered shard before its node heard of
the recovery. Only the catalog on the data path could stop that, so the promise was narrowed: the reader is still told. Reading that code showed a real
hole: a shard's new epoch vouched for a stream that had read lost changes, given the shard away and gained it again.

The next 100,000 seeds, from 4,000,000 on 2804d38, found one fault of the system: in seed 4021168 an idempotent Kafka producer's write was saved
twice. [Kafka producers' state](kafka-producer-state.md) has the cause. Fifteen more seeds failed from a slip in the checker, and pass without it.

## Thousands of streams

Finding a start took streams × layouts × tables × ranges steps. It is now one pass over each layout, and mergers open about 2,000
tables in a turn of the loop. With three nodes on a machine at a load of 50 to 70, the longest write while a reader opened all streams was:

| Feed | 8cb17c9, as reported | Now |
| --- | --- | --- |
| 100 tables, 4,096 streams | 8 to 23 s | 0.2 s (0.5 before the turns) |
| 1,000 tables, 4,096 streams | 99 s | 0.13 s |
| 500 streams after 400 resizes | 8 to 23 s | 0.14 s |
