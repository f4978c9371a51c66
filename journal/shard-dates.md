# Each shard dates its own changes

**Problem.** A [shift](one-time.md) was decided by the catalog, after every shard had taken its boundary as a ceiling. That made three bugs, each with a test that was expected to fail.

- With a shard or the catalog down, no shift was made, and times stood still.
- A recovered catalog could lack a shift. Starts by time, which went by the catalog, then gave too much.
- A ceiling that the catalog could not lift held up streams of healthy shards.

**The invariant came first:** a change is dated at most 11 s ahead of the latest clock since 5 s before it was sent. A new fault sets all clocks back while most replicas of a shard or the catalog are cut off.
As one fault among others it found nothing in 120 runs of the old code, since a storm lasts only 2 to 9 s. So one run in ten now ends with nine seconds of it, under writes. With that in half the runs, the old code failed 4 of 30.

## Options

Only the last was built. The others were given up on paper.

| Option | Why not, or why |
| --- | --- |
| Each leader takes its own lead, by its neighbours' clocks | The first plan. Leads would differ by up to 10 s for good. Mergers would raise the lower shards at every tick, which costs entries and misdates their changes. |
| The same, with leads rounded to seconds and a low threshold | Rounding can push stamps forward. With several replica sets whose clocks differ by fractions of a second, each would push the next without end. |
| The greatest lead spreads, and the neighbours' clocks decide | A set that is an hour ahead raises the others' stamps. They take a lead of an hour, it adds that to its clocks, and they need two. |
| Spread the lead by gossip | It costs messages and links for ever after the first shift. The catalog already reaches every node. |
| Stamps stand still, and each block has its time | Idle writers, lag, history files and Kafka's searches all measure spans in stamps. |
| **The greatest lead spreads, any clock that answers can prevent a shift, and each shard logs where it begins to use the lead** | Chosen. A greatest number needs no agreement, and one log orders the shift and the changes. |

## How it works

A leader whose stamps are 10 s ahead asks its shard's voters for their clocks, and needs most of them. If none bears the stamps out, it asks all other nodes, and waits 400 ms for them.
It remembers a node that did, and asks that one first, so a lasting disagreement costs four messages a second. The boundary and the lead are rounded to 100 ms, so that leaders mostly make the same shift.

Before any entry, a leader compares its node's lead with its shard's. If the node's is greater, a `Redate` goes first, with a boundary at or above the shard's last change. Nothing waits for that entry.
A node [tells another of its lead](#a-stamp-never-outruns-its-lead) before it sends it anything else, and the catalog tells the rest. The catalog's record dates only cursors, lag and messages, and leaders send it again if a recovery loses it.

A start by time fetches each shard's shifts and gaps, applies the old rule to each, and takes the least stamp. Leads only grow, so an answer that is out of date can only give too much.

Shifts of earlier releases are never converted on disk. A shard without a `Redate` goes by its old note and the catalog's old record, which is no longer written. Its first `Redate` includes them.

## Costs

- Each entry costs two comparisons of leads and, if it has changes, one more reading of the clock. Nothing was added for each change. This was not timed.
- A start by time or age, and a Kafka search by time, take one more round trip. A start in the future now needs its shards' leaders, as one in the past did.
- After a shift, a start by time in a stream that has moved asks all the feed's shards.
- When all clocks go back, each leading node asks every node once. That was not tried on a large cluster.
- If a whole replica set is far ahead, and some leader reaches none of its nodes while mergers reach both, the lead grows by their difference each second. Times stay right, until the lead has reached 20 years.
- The code did not shrink as hoped. `DateShifter`, `Ceilings` and `DateCheck` had 367 lines, but the survey, the fetching of dates and the bound of 64 shifts took nearly as many.

## Wrong guess

Asking the stream's present shards seemed enough for a start by time. But the gaps had been common to all shards, and are now each shard's own. A shard that the stream had left could hold a change that the start passed over.
That was found by reading, and `ShardDatesTest.aStartByTimeGoesByTheShardsThatAStreamHasLeftToo` has it.

At first writes waited only a second for the survey, and not at all after one that had decided nothing. Shifts were rounded up to whole seconds. In seed 5610276 of runs with clock faults, a leader that had not heard of a shift
was raised to another shard's new stamps, and dated a change 1.09 s after any time that a clock had shown. Writes now wait until most voters have answered, whom a commit needs anyway. The finer rounding and the telling came with that.
That only narrowed the race.

## A stamp never outruns its lead

**Problem.** Stamps pass from shard to shard: a merger raises a quiet one, and moves, Kafka's offsets and the catalog close one at another's stamp. The lead went other ways. A leader that got the stamp first took the lead for time.

In seed 1081008 on 761dcc23, node 5 was cut off while all clocks went back by 49 hours. On its return it was raised to a stamp that had the others' lead, and saved a change 27 ms later, with no lead of its own.
That change was dated 49 hours ahead of the clocks, and 1,023 ms after the latest time that any had shown. Waiting for most voters would have held that write. But nothing waits if two leads differ by under 10 s,
or if the leader's slow clock was just borne out. `ShardDatesTest.aShardThatIsRaisedToAnothersStampDatesByThatStampsLead` stages the first: a change was dated 5.9 s ahead.

| Option | Why not, or why |
| --- | --- |
| Survey the clocks at every raise that is ahead of the own clock | A leader with a slow clock would survey at each tick, and the survey need not reach the node that has the lead. Not built. |
| Put the shifts into `Raise` and `Close` | Their sender has the stamp from some answer, which would need them too, and so would every later message with a stamp. Not built. |
| **Each link between nodes sends the sender's shifts before its next message, whenever the lead has grown** | Chosen. Links keep their order, so the lead is first on every path, however many nodes lie on it. |

It replaced the shifts in four messages, the three places where pages and dates passed them on, and the round in which a shift's maker told the others.
**Cost:** one comparison for each message sent, which was not timed. After the first shift, each new link between nodes has one more message each way.

**What is left, by reasoning:** the catalog's log has stamps but no shifts. If every node that knew of a shift restarts before a shard or the catalog has recorded it, the catalog's stamps keep a lead that nobody knows.
A leader that is raised to one treats it like clocks that have gone back: it makes a shift at 10 s or more, and otherwise its times stand still until the clocks catch up.

## A slow leader stayed a limit

It has [since been fixed](bugs/slow-leader-misdated-changes.md). This was the reasoning before.

With one leader five minutes behind, a change gets the time of its shard's last stamp, and a start at the true time passes over it. `ShardDatesTest` shows that, and is expected to fail.
Leaders could follow the median of their neighbours. That was not built: two fast clocks would then misdate a right leader's changes, and two slow ones would still do what one does now.
A borrowed time that is a few seconds stale would also keep stamps ahead after all clocks have gone back, and so make one shift after another.

## The change with two times

Seed 63016965 on commit 07d80830 was replayed, and failed as before: one write was shown at two times, 118.697 s apart. That is the difference of the two leads in [its trace](bugs/second-saving-taken-for-the-first.md).
The write was saved twice, once in each history, and both savings had one stamp. They are two changes, and the checker took them for one.

One change cannot have two times now. Its time follows from the entries before it in its own log, and a later `Redate` begins at or above it. Two savings can still share a stamp, and the checker still tells them apart by the lost lead.

## Checks

With clock faults in every run, and the new episode in half of those without another, 150 random runs passed.

Six real nodes ran under libfaketime. Release 0.6.1 made a shift of a day and saved 240 changes. After the upgrade all had the same times, and a start by time gave the same 60. Then the clocks went a day ahead and back twice more:

| Down meanwhile | The first write took | It was dated | A start by time |
| --- | --- | --- | --- |
| Half the shards | 0.05 s | Rightly | Gave exactly the 34 later changes |
| The other half, and the catalog | 1.10 s | Rightly | Gave exactly the 26 later changes |

No change's time was different after the nodes' return, or after a restart of all.

Seed 5600035 of such runs failed: a start had passed over a change with a later time. That change was in shard 0, and the stream that was read had only shards 4 and 5, and had never moved.
A start used to be one stamp for the whole cluster, and the checker held it against every change. It now holds it against those of the stream that was read.
One more of those 400 runs failed, by [a bug of retention](bugs/unsaved-running-clock-trimmed-early.md).
