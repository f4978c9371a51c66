# Auditing losses under load

[The audit](audit.md) passed 0.3.0, which saved lost writes again, hung Kafka producers and accepted cursors of changes that were gone.
It had tried a forced recovery with one write on an idle cluster, and no restore at all. Each of those faults needs a write in flight.

## What a loss may excuse

The audit checks every read against one final read. After a loss, honest readers have seen changes that the final read lacks.

| Option | Why not, or why |
| --- | --- |
| More probes with known answers | They are exact, but find only the case that was thought of. They remain for `earliest` on uneven history, which needs a cluster that nobody reads. |
| A second checker for losses | It would repeat the walk along streams, and lack the checks of order, time and offsets, which found the writes that were saved again. |
| Ignore the seconds around the loss | The faults are in those seconds. |
| **One checker, told the span** | A reader that leaves the final read within the span is *astray*, and so are its cursors. It must get an error before any newer change. |

Only the chosen one was built. The span's ends lie in the middle of pauses of 3 s, so no answer is near them. A recovery's own report of
where its log ends is believed for at most 3 s before the cut. A scenario fails unless some reader went astray and some write was at stake.

## Making the old release fail

| Scenario on 0.3.0 | Result |
| --- | --- |
| The survivor cut from all nodes, 4 runs | 1 to 112 lost writes saved again, and 26,000 to 39,000 Kafka writes never answered. No cursor was wrongly accepted. |
| The survivor cut from its two peers only, 12 nodes | The same, and 1,658 deliveries after a lost change, and 190 at an offset that had named another record. |
| A restore | 433,692 deliveries after a lost change, 108,170 at a reused offset, and 35,737 writes never answered. |
| Retention under load | 3 Kafka searches for a time before retention got the rest. |
| Probes | `earliest` gave 9 of 100 changes after a wrong clock, and 0 of 61 with one shard trimmed. kcat's million records were saved as 1,028,234. |

The first row was a wrong guess. A leader that is cut from everybody gets no writes, so its log hardly passes its commit. Resuming
from hundreds of cursors near the cut did not help, nor did eight writers aimed at the leader's own HTTP port, which were removed again.
Cut from its peers only, it appends for 0.7 s more.

## Cuts in one direction

The nodes' fault switch cuts both directions. Teaching it one would have changed the product in order to test it, and could not run on the
old release. A firewall needs root. So the audit relays each link: all nodes advertise `localhost`, and each node's hosts file maps that to
another loopback address, where the audit listens. Clients and TLS are untouched. The relays cost time, so only this scenario has them.

The first version restarted a formed cluster behind the relays, and passed. A check that each cut had held up some traffic then failed: nodes
had dialled the addresses that they remembered, and kept those connections. The cluster is now founded behind the relays.

## Where the checker was wrong

| It demanded | But |
| --- | --- |
| No new change for a reader that is astray | A move can leave its stream with sound shards only, and those go on until the recovery. It still may get none from a partition that lost some, and must fail afterwards. |
| That a cursor resumes if its change is in the backup | Shards stop at different stamps. The changes between those are first read after the restart, so their cursors are from after the backup. |
| An unbroken run of changes from `earliest` | Each shard now leaves out only what it has trimmed. All that is within retention must come, and no partition may have a hole. |
| That a lost Kafka write is never saved again | One that the backup holds unfinished is, and the promise allows that if it keeps its order. |
| No reads once every change is delivered | A group that starts late has had every change while some of its streams are still passing hand-offs. |
| That no lost write is acknowledged once its disks are gone | A Kafka batch is answered when its last part is saved. That can be after one shard's recovery and before the next, which gives up an earlier part. |
| That writes succeed 1.5 s after a recovery | A fenced producer is refused several batches in turn. The loss is over when none has failed for 1.5 s, and none may fail in the 13 s after that. |

## What it found in the fixes

| What clients saw | Outcome |
| --- | --- |
| `earliest` was right for the library and HTTP, but a Kafka consumer got 7 of 100 changes after a wrong clock. | Fixed: the shards' stamps are kept together. |
| With one shard trimmed by size, a Kafka consumer got none of the 61 changes that the other shards kept. | Not changed. Offsets are dense, so a partition begins after its last trimmed change. The audit checks that. |
| After a recovery from a survivor that had restarted, a Kafka offset from before the loss failed. | Fixed: the journal keeps the commit index. |
| After a restore, 46 acknowledged Kafka writes were saved again, 3 of them after newer writes to their keys. | Fixed: a shard saves those before any new write. |
| An upgrade took every past forced recovery for a new one, and fenced all Kafka producers. The upgrade test found this. | Fixed. |
| After recoveries that came a second apart, 56 records of librdkafka were saved twice. An error on one partition makes it take a new epoch for all, and send unanswered batches again. | Fixed: such a batch is refused. The audit now pauses between recoveries. |

## What is left

On a machine with three times more work than cores, the 1-second check failed in a run's first seconds. A debug log showed the Java consumer
taking 5 s to reach its first request for metadata, with gaps of seconds inside the audit's process. The audit now starts that client once beforehand. The limit was not changed.

## Where the checkers excused too much

A second reading compared each excuse with the manual. Each case below now has a planted test. None hid a fault in the runs that followed.

| Checker | It excused | Now |
| --- | --- | --- |
| Audit | A lost write of any shard, after a forced recovery of some | The partitions of the other shards must lose nothing. |
| Audit | A Kafka write that was saved again, after a forced recovery too | Only after a restore, as promised. |
| Audit | A lost write that was acknowledged seconds after its disks were gone, from any writer | Only from Kafka and HTTP, which answer for a batch that spans shards. |
| Simulation | Any write that a read until now missed, if a loss came later in the run | Only a write that the loss may have taken. |
| Simulation | A lost write that came back at another position, if it kept its order | An acknowledged write must lie within the backup or the survivor's log. |

Since leaders compress, repeated letters fill hardly any window. The random runs wrote nothing else, so two in three now write noise.

One recovery run on 12 nodes counted reads while it was quiet: 102 on one node twice, 4 s apart, and 164 on another between them. None was empty,
and no reader got a change. The same count twice suggests one tail read again, as when a Kafka flow is opened anew from the stamp before its offset.
The record does not show who asked, so that is a guess.
