# Overload in the simulation

## The problem

On separate servers a zone's loss fed itself, and waits reached 40 s. The simulation showed none of it, since computing took no time there: a node that got three times the messages answered as quickly as before. The only instrument was a run of real processes, which took two minutes and ten cores for 36 nodes, and gave 3.7 s one time and 9.8 s the next.

## The model

`SimHost.charge` gives a machine one core and a factor. `SimCore` takes turns as `NettyLoop` does. It reads each ready socket once, up to 64 KB. It runs timers and tasks for at most 5 ms, and then writes each socket once. Messages leave when the work before them is paid for. So a busy process answers late, its sweeps are late, and it does more in each turn, which is why throughput can hold while waits grow.

| Work | µs at factor 1 |
| --- | --- |
| A task or timer | 2 |
| A write to a socket, or a read | 12 |
| A dial, at each end | 200 |
| A worker's job, such as a sync | 100 |
| A message, at each end | 2, and 1 for each 250 bytes |
| A batch in it; an acknowledgement; a page | 2; 1; 40 |
| An append with entries, at each end | 100 |
| An entry in it | 3 to send, 20 to apply |

A host that is never charged behaves as before. Twelve seeds had the same fingerprints before and after the change.

### Fitting the prices

The aim was the profile of the real run of 36 nodes with 0.18 of a core each. The simulation has a quarter of its writes, and makes up for that with the factor.

| Busy, % | Follower | Leader | Proxy | What was wrong |
| --- | --- | --- | --- | --- |
| Real processes | 20 | 40 | 53 | |
| 50 µs an entry, 20 a job | 10 | Not noted | 48 | Only proxies had work. The loss caused no storm, and the return a wait of 4 s. |
| 100 µs an entry, 150 a job | 22 | Not noted | 62 | One message of a catch-up cost 3 s, and the return 14 s. |
| 100 µs an append, 20 an entry | 20 | 43 | 60 | Chosen |

A price for each entry was the wrong guess. A round is dear, and entries that come together are cheap: a real follower caught up 15 s in about 0.25 s of CPU time.

With those prices the cut gave about 300 wrong doubts and 1.5 to 2.1 times the clients' messages. Real runs had 92 to 372, and 1.7 to 2.2. The simulated waits are shorter than the real ones, 1 to 2 s against 4 to 10, since nothing collects garbage, compiles or is throttled. Later, 144 real servers had followers at about 14%, leaders at 30% and proxies at 42 to 74%. `nodes=144 factor=8 withheld=30` gives 16, 35 and 50 to 72, and after a cut the same kinds of node are full.

Two other things had to change:

- **A cut held every attempt to connect,** and delivered them all at its end. A charged process's attempt now vanishes if it is given up during the cut. The benchmark's cut had [a fault of the same kind](bugs/bench-cut-lets-connections-through.md).
- **The first run of 960 nodes passed on the old code,** at factor 5. Its writers were still opening sessions in the calm, which gave that 2.5 times the messages. Wide trials now open all sessions first.

It was expected that timers would have to overtake unread messages, or late sweeps would make nodes patient and hide the storm. Reading each socket once in a turn was enough.

## Old and new code

A zone is cut off for 15 s. "Old" is the code before this round's work on failovers. The traffic is that of the cut or of the 5 s after it, whichever is more, against the calm. Every delivery of every finished run was right.

| Nodes | Code | Longest wait of the loss, s | Of the return | Clients' bytes | Messages | Normal after, s | Wrong doubts | Slow marks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 36, three seeds | Old | 2.1, 1.4, 0.9 | 2.1, 1.1, 1.1 | 1.13 to 1.56 | **2.06, 1.46, 1.54** | **7**, 4, **6** | 282 to 312 | 1 to 4 |
| 36, three seeds | New doubts alone | **3.4**, 1.1, 0.9 | 1.6, 0.6, 1.4 | 1.09 to 1.13 | **1.35, 1.37**, 1.27 | **6** | 198 to 222 | 0 to 2 |
| 36, five seeds | With one route, and a paced return | 0.9 to 1.5 | 0.4 to 0.5 | 1.04 to 1.06 | 1.14 to 1.16 | 3 | 0 | 0 |
| 36, one seed | New | 1.0 | 0.6 | 1.02 | 1.08 | 3 | 0 | 0 |
| 144 | Old | 1.4 | 1.0 | 1.20 | **1.74** | 4 | 1,798 | 18 |
| 144, three seeds | New | 1.3, 1.0, 1.0 | 0.5 | 1.02 to 1.03 | 1.09 to 1.11 | 2 to 3 | 16 to 41 | 0 |
| 144, factor 9 | With one route, and a paced return | **11.0** | **8.0** | **1.62** | **1.78** | **Over 8** | 3 | 0 |
| 144, factor 9 | New | 2.4 | 1.0 | 1.06 | 1.05 | 2 | 19 | 0 |
| 960, first 8 s of the cut | Old | 1.3 | Not reached | **1.3** | **1.6** | | | |
| 960, a cut of 8 s | New | 0.7 | 0.7 | 1.06 | 1.14 | 2 | 165 | 0 |
| 960, the same at factor 11, another seed | New | 1.1 | 1.1 | 1.09 | 1.12 | 2 | 55 | 0 |

The old run of 960 was ended because its heap was nearly full. Its nodes were then dialling 20,000 times a second, and more each second; the new code stays at 4,700. There the return still costs as much as the loss.

With no cut, on 36 nodes:

| Trouble | Code | Longest wait, s | Throughput | Clients' bytes | Messages | Normal after, s |
| --- | --- | --- | --- | --- | --- | --- |
| None | Both | 0.1 | 1 | 1 | 0.97 | 0 |
| Three hosts are 8 times as slow | Old | 1.2 | 0.99 | 1.05 | 1.19 | 1 |
| | New | 1.3 | 0.99 | 1.02 | 1.01 | 2 |
| Nine hosts are 6 times as slow | Old | **4.8** | 0.94 | 1.28 | **1.79** | 4 |
| | New | **3.3**; other seeds 2.1 to **5.8** | 0.97 | 1.04 | 1.02 | 5 |
| 8 times the load for 4 s | Old | 14.4 | **1.4** | **8.3** for each write | **2.09** | **Over 12** |
| | New | 5.1 | 6.5 | 0.99 | 1.06 | 6 |

Nine slow hosts no longer set off a storm, but still cost over 3 s. Three or four of them lead, at 100%, and only two nodes are marked in 15 s. That test passed for a while on its one seed, by luck. It now draws five sets of hosts, and is expected to fail.

## What it found

Besides the causes that the work on doubts, routes and catching up dealt with:

**Every session was refused once by each new leader,** whenever it next wrote, and sent that batch again outside the tick. With the other fixes in, 144 nodes still had 1.37 times the clients' messages.

| On 144 nodes | Clients' messages | Bytes | p99 in the fourth second after the loss, ms | Normal after the return, s |
| --- | --- | --- | --- | --- |
| Before | 1.37 | 1.12 | 177 | 2 |
| Such a resend waits for the tick | 1.05 | 1.12 | 223 | 7 |
| Proxies tell writers the new leader's time | 1.09 | 1.03 | 128 | 3 |

The first try only traded messages for waits, and was dropped. The second, `LeaderNews`, rides on answers that go anyway, and costs a proxy one lookup for each acknowledgement. Its row also has other changes of that half hour. With few others, on 36 nodes, it took the messages from 1.15 to 1.06. It helps most where a writer seldom writes to each shard, as here; a busy one is refused in its first ticks either way. A session with batches in flight ignores the news, since the refusal is what makes it forget an earlier leader's answers.

**A slow mark on the catalog's leader [drew all 960 nodes to one replica](bugs/slow-catalog-leader-draws-all-nodes.md).**

**One-core nodes had too few proxies.** On real servers a proxy cost four to six times its price in `ProxyCount`. In the simulation of that case, with the count forced:

| Proxies | Calm p50 / p99, ms | Longest wait of the loss, s | Of the return | The busiest leader, % |
| --- | --- | --- | --- | --- |
| 19 | 85 / 151 | 2.8 | 1.2 | 59 |
| 36 | 67 / 107 | 1.2 | 0.7 | 62 |

So a proxy of one core is now given half the load. Doubling the least number too was tried and dropped: with three hosts eight times as slow, five proxies instead of three made the longest wait 2.8 s instead of 1.3, since slow leaders pay for each proxy's message. The rule goes by prices and cannot see the factor, so the simulation's own trials keep the least number, and only a real run can confirm the gain.

## Charged seeds

`braid simulate --charged` gives a run the factor 1, 3 or 10, and slows one node by up to eight times for as long as each fault lasts. 170 seeds passed early in the round. Of 120 later ones, ten failed on an empty Kafka assignment that uncharged seeds showed too, and that was fixed. Two were not traced. In one, a reader was told of removed changes and lacked none. In the other, after two rival forced recoveries and a full disk, the catalog and two shards did not get their three copies within a minute. Neither showed a lost write.

At first a fifth of the hosts were four times slower for good, and two of 40 seeds failed, both with hosts at 40 times the prices. In one, a team was still making progress when its minute ended. In the other, nodes kept losing touch, so a dead node's absence was not recorded in the 10 s that the story allows before the next restart. Those limits hold once faults have ended, and such a host is a fault, so slowness now ends with the others.

## What it leaves out

- Work is charged only where messages, jobs and tasks are. A walk over all shards is free, as is merging beyond its pages.
- There is one core, with no collector, compiler or kernel, and no back-off of TCP after a cut.
- Every write is kept for the checks. So 144 nodes need 3 GB and three minutes, and 960 need 8 GB and ten. Those have only the load of 144, which leaves their proxies 40% busy, or 54% at factor 11.
