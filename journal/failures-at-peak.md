# Failures at peak

**Problem.** At 3,000,000 writes a second on 48 servers, a paused leader cost 1.7 s and a zone 3.1 s, though the simulation said 0.3 s. Its writers sent a few
bytes. With 64 writers of 1 MB/s each it showed the seconds too.

## The writers slowed themselves

A session's window shrinks when answers are slow, and starts again at 16 KiB after any setback. That is right for a flood. But a steady writer did not cause a pause, and
16 KiB in a round trip of 0.2 s is a twelfth of its rate. When the backlog then came, the proxy refused it for 50 to 250 ms as soon as its link had a megabyte queued.

Longest wait of a write in ms, simulated, at 64 MB/s for each replica set. Each row adds to the last.

| | 3 nodes, the leader 50 ms away | 3 nodes that all run a fifth of the time | 6 nodes, all paused for 1 s | 6 nodes, a leader's link capped |
| --- | --- | --- | --- | --- |
| Before | 1,999 | 1,876, and an election | 1,271 | 447 |
| The window covers 0.3 s of the rate that the writer had without a backlog | 1,074 | 392 | 1,401 | 657 |
| The proxy holds a burst until its link lags | | 392 | 1,124 | 528 |
| Little is sent until a first batch is saved; a retry leaves a lagging proxy; echoes each 50 ms | 383 | 288 | | 504 |

The larger window alone made two cases worse, since all of it went to each wrong guess of the leader. A floor from the rate *achieved* was not built: a flood would
keep its own queue long by it.

## Other steps

| Step | By itself |
| --- | --- |
| A proxy that loses a leader dials all its replicas at once | A cut proxy: 550 to 450 ms, simulated. 250 once it sent its writers away. |
| A follower answers an ignored trial when it loses the leader too | Not measured alone. It saves at most a tick. |
| A client leaves a node that is slow to greet once a later one has | Nothing in the simulation. A real trace showed the 0.15 s that it is for. |
| A node asks the neighbours of one that is slow to greet | A zone of 48 nodes: at worst 446 to 376 ms, simulated |
| [Less patience with greetings after a silence](../experiments/fault-waits/quicker-greetings.patch) | At worst 446 to 396 ms. Left out: it guesses where the last two know. |
| A node says itself when it is fit for work, in place of the leader's two timers | Not measured alone. Before, a leader that paused for 0.3 s had its shards back 0.35 s after losing them. |
| The class archive is trained with a pause, and strings are joined without generated classes | Not measured alone. A follower's first failover loaded up to 318 classes on its loop. |

## On real processes

Longest wait in ms, single runs on a quiet host of 32 cores with [run.py](../experiments/fault-waits/run.py). The first five rows have 12 nodes of two cores at 1,200,000 writes a second.
They were taken before the last steps, and with other victims than the files now name: nodes 3, 6 and 11 follow, and 3 and 11 are proxies.

| Fault | 0.5.0 | With [jams](narrow-links.md) | And the writers' mends |
| --- | --- | --- | --- |
| Node 3 has 100 Mbit/s | 4,588 | 1,262 | 340 |
| Node 11 has 50 Mbit/s | 4,325 | 1,393 | 315 |
| Node 6 writes 5 MiB/s | 88 | 93 | 89 |
| A leader is delayed by 100 ms | 2,654 | 3,588 | 578 |
| A leader stutters | 245 | 289 | 266 |

| Fault, with the writers' mends | Longest wait | When it returns |
| --- | --- | --- |
| Of those 12 nodes, a proxy is paused | 293 | 115 |
| A follower is killed | 103 | 95 |
| A zone is cut off | 823 | 208 |
| `zone`, on 48 nodes | 1,401; with all steps, 958 | 216; 222 |
| `brief`, on 48 nodes | 578, and a p99 of 120 | |

A healthy second's longest wait was 40 to 70 ms on the 12 nodes. The final code was also run beside 0.5.0, but the host withheld four to six cores. Both then fell behind by themselves:
`peak` had 14.9 s against 19.5 s, and `peak-slow` 8.5 s against 4.2 s. The 8.5 s began with a leader's slow disk, which has no quiet run. Three nodes at 240,000 writes a second on a machine with a load of 100 were 41 s behind before their fault, after two needless elections.

## Missed

- **A p99 of 50 ms through brief faults.** Two or three proxies carry all writes, so a proxy's 0.2 s of silence delays a third of them. One such fault in 7 s uses up the slowest hundredth.
  It would take copies through a second, warm proxy after some 20 ms.
- **100 ms for a return.** A handover costs each writer a refusal by the old leader, and one by the new, whose stopwatch it does not know.
- **Recovering at once at the highest rate.** After 6 s with a fifth of their time, the 12 nodes were 13.5 s behind, and 0.5.0's 10 s. Writers, not readers, were late in a later run. The backlog drained at
  about 1,500,000 writes a second, which is about what the benchmark sizes its writers' threads for; it was not traced. At 150,000 on six nodes the backlog was gone a second after the fault, with no election, on a loaded machine.
  The benchmark used to pause nodes one by one, which by itself caused elections.

## Outages that stay

| Outage | Why |
| --- | --- |
| Reads, with one node down and another's full disk behind | A read up to now commits an entry, and no majority can save one. The full node could take a checkpoint without its files, as if they were damaged. That loses nothing, since each commit is on both others. But it could not apply entries without the partitions' index. Not built. |
| No room in most journals | Spare files for the largest burst would take 64 MiB on every idle node. Not built. |
| A Kafka producer whose intake's shard is down | Only the intake knows whether a batch was taken before, so another way could save it twice. A pinned table has no such intake. |

Tried and taken back: a restarted shard waited 3 s, not 30, for an intake whose nodes are down. After a rollback of whole disks that nobody announces, nodes that start over 3 s apart
would then let an old Kafka write follow newer ones. That buys time with a right answer. Withdrawing an idle intake's register would have cost nothing of that, but helps no cluster with busy producers.
