# Every commit syncs the journal's mark

**Problem.** A write was acknowledged, the power failed within 0.25 s, and both of its copies were then damaged. Two damaged last writes have the bytes of two torn ones, after which a cluster must
start by itself, so the shard went on without the write. [Tails](torn-or-damaged.md) had closed the case of one damaged disk beside an empty one, at the price that a torn write beside a lost disk waited for a forced recovery.

**The invariant came first.** The replication's random runs now end with a power cut right after a commit, and damage that entry on every disk. Before the change 13 and 17 of 40 runs, without and with readers at the followers, replaced it
with another. `DamageBesideAnEmptyDiskTest` damages both disks in one of seven ways, and lost a write in 16 of 150 runs. Now none does.

## Options

Whatever is synced beside the records can outlast them, or be torn with them. So a witness that a write was whole must be written after that write's sync, on some node. Only a look at the sectors themselves could do without.

| Option | A commit waits for | A torn write beside a lost disk | Outcome |
| --- | --- | --- | --- |
| Before | hop, sync, hop | Waits for an operator | Loses the write |
| **Each node syncs its mark before it counts a record as saved** | hop, two syncs, hop | Heals | **Chosen.** No message changes, so it also works beside 0.7.0. It deletes the mark's worker. |
| Only the leader does, while the follower's answer is under way | The longer of two syncs, and of hop, sync, hop | Waits if the lost disk was the leader's, and every node leads something | Reasoned, not built |
| The same on a worker of its own, beside the next commit's sync | As the chosen one, with less queueing on a disk that is never idle | Heals | Reasoned, not built. It adds two wake-ups to each commit, and a quick disk is mostly idle. |
| Call a write torn only if one of its sectors still has its old bytes | hop, sync, hop | Heals | Reasoned, not built. Each reused file would have to be filled with a pattern first, which doubles the bytes written. Frames would need a checksum of their length, and kept segments, which grow, would still need the sync. |

The leader's mark saves the shorter of one sync and two hops, and only for readers at the leader. A follower that [commits by itself](followers-serve.md) must hear of that mark, so it waits for two syncs and a hop either way.
It would also need a second kind of ack for a leader whose disk stalls, and the chosen design beside it for as long as a node of 0.7.0 is in the cluster.

## Three details

- A start marks all that it has found. A commit may have been cut between its two syncs, and its replicas acknowledge those records without another commit.
- The mark says whether it is exact, which it is from cluster version 9. Until then 0.7.0 may run on the folder and let it trail, so a journal without a tail stays doubtful, as does one whose mark is lost.
- The mark's file stays open. The earlier attempts opened it for each commit, which costs more than the write.

## What it costs

A sync of the mark took 0.33 ms at the median on a busy virtual disk, beside 0.51 ms for 100 KB of records. It runs in the same job, so no thread is woken for it.

Tidewell on three nodes, on a quiet machine of 32 cores, three runs of each in turn, in ms. Every delivery was right. The median rose by about 0.5 ms, and the p99 is within the noise.

| | Before | With the second sync |
| --- | --- | --- |
| Readers' p50 | 8.4, 8.1, 7.5 | 8.5, 9.2, 8.2 |
| Readers' p99 | 14.6, 15.0, 15.7 | 15.4, 15.5, 15.0 |
| Acknowledgements' p50 | 10.3, 9.3, 8.3 | 10.0, 10.7, 9.5 |

On a slow disk a commit takes up to twice as long. [The last attempt](bugs/power-cut-hid-damage.md) failed two tests for that, which showed [a bug of the write gate](bugs/gate-leaked-on-slow-disks.md). These are eight random sequences of each, in simulated seconds:

| | One sync | Two syncs | Two, and the gate mended |
| --- | --- | --- | --- |
| A light write behind a flood, with syncs of up to 0.3 s | 0.6 to 3.8 | 5.2 to 7.8 | 0.6 to 2.7 |
| A flood's longest pause beside a light writer, with syncs of up to 0.2 s | 1.0 to 2.8 | 2.1 to 4.0 | 1.2 to 2.6 |
| That flood's batches saved | 173 to 253 | 121 to 184 | 138 to 252 |

`LateAtTheGateTest` allows that pause 2 s, which two of the eight sequences passed over before, and one does now. The test's own sequence is within it.

## What stays

- Two nodes of 0.7.0 that commit a write between them do not mark it in time.
- A disk that loses both its last write and its mark is only doubtful. Two such disks go unnoticed.
- A disk that silently returns an earlier mark beside a damaged journal looks like an old disk. Before, the missing tail made it doubtful.
