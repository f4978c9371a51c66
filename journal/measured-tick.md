# A tick that follows each node

**Problem.** [The last rule](batch-interval.md) priced a round over the whole cluster, and allowed it 2.75 cores. That suits 48 nodes on one machine. On 48 servers it chose the same 20 ms while 94% of
their cores were idle. Its prices also kept the tick long when rounds got cheaper, and a change took seconds to reach the writers.

**The rule** (`BatchInterval`). Four times a second, each busy node works out the tick that it needs, for its loop and for its cores. The longest counts.

```
price  = 300 µs + 50 µs a replica + 25 µs a message + 6 µs a batch
cost   = the lesser of that and the measured CPU time of a tick
left   = the capacity, less the CPU time that is not for rounds; at least a quarter of the capacity
needed = cost / (left / 2)
```

A loop's capacity is one core. A node's is what it uses, and its part of its machine's idle cores. Nodes with one host name share those.

| Option | Verdict |
| --- | --- |
| Each node may use half of its cores | Not built. Local nodes each believe that they have two, so 48 would want 48 of 32. |
| Keep the machine half idle | Not built. Another program's load would give a light feed the longest tick. |
| Measured time alone | Not built. It includes the changes and the compiler, which no tick makes cheaper, so a loop that is half busy with them would get 20 ms. |
| Prices alone | As before. They go stale. |
| The lesser of both, against measured room | **Chosen.** A price that is too high is replaced by the measurement. One that is too low counts as other work, and leaves less. |

Answers carry the tick, so a busy writer follows it within a round. Lone writes and silence leave it as it is. A cluster starts at 8 ms.
With several shards it is at least 2 ms, so that their leaders' stamps agree; that limit was reasoned, not measured.

**A wrong guess.** The capacity was first only held above a quarter of the node's part of the machine. On four cores that other programs filled, compilers used that up, and a tenth of Tidewell got 20 ms, where 0.5.0 chose 8.5.
A quarter of the machine now counts as idle, which gave 13.5 ms. So on a saturated machine the tick can still be longer than it was.

**Limits.** Containers with their own addresses each count all idle cores of their host as theirs, up to their quota. The rule was not run on separate servers.

## What it chooses

Single runs of 7 to 8 s on one 32-core virtual machine, with one log for each replica set. Warm-ups of 8 to 16 s left the compilers busy. Rows of one group ran the same code, from before the read side and the commit were improved.

| Load | Tick, ms | Wait p50 / p99, ms | Server cores |
| --- | --- | --- | --- |
| Tidewell, 3 nodes | 4.5, by the rule | 11.2 / 20.2 | 3.8 |
| | 3 | 10.0 / 18.0 | 4.7 |
| | 2 | 10.3 / 18.9 | 5.3 |
| A tenth, 12 teams | 1.5, by the rule | 3.2 / 8.6 | 2.4 |
| | 2 | 4.0 / 9.3 | 2.1 |
| Tidewell, 48 nodes | About 13, by the rule | 15.1 / 28.5 | 9.6 |
| | 7 | 12.5 / 46.6 | 14.1 |

With those improvements, 48 nodes had 13.6 / 23.3 ms on 9.1 cores, and the light load 2.3 / 7.8 ms on 3.4. **The rule spends idle cores on wait**: 0.5.0 took about 6.7 and 1.5 for these.
At the light load the commit alone has a p99 of 3.3 ms.

## A sudden load

I had assumed that a rule which reacts in a quarter of a second needs no reserve. Tidewell on default shards, from a cold start, with 3 s of silence and later 3 s at a five-hundredth of the rate, showed otherwise.
48 nodes rested at 2 ms and then needed seconds to catch up. So each replica on a machine now adds 40 µs to the least tick, and six times that in a node's first 3 s of work. That is 11.5 ms for 96 shards on one machine.

| p99 of one second, ms | First second of the start | Third | First after the silence | First after the trickle | Third | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| 48 nodes, 0.5.0 | 1,171; 720 | 485; 43 | 45; 41 | 39; 38 | 39; 35 | 8.9; 7.3 |
| Without the reserve, on a busier host | 1,548 | 1,540 | 138 | 136 | 105 | 12.1 |
| 0.5.0 just before that | 1,294 | 1,228 | 44 | 38 | 36 | 9.8 |
| With it, alternating with the first row | 831; 978 | 243; 323 | 30; 30 | 27; 28 | 25; 24 | 8.9; 8.8 |
| 3 nodes, 0.5.0 | 468 | 39 | 33 | 27 | 23 | 3.8 |
| With it | 475 | 31 | 20 | 19 | 16 | 5.0 |

These include the release's other changes. `idle.json` took 1.49 cores against 1.32 in one pair of 7 s, before the reserve, with a p99 of 25 against 31 ms.

## Why 48 nodes miss 15 ms

The proxies decide the tick: they needed 10 ms, and the twentieth node 3.4. But more proxies would not help on one machine, since a round costs about 68 ms of CPU (from the last two rows). A p99 of 15 ms needs a tick near 7 ms,
and so 14 cores. A profile of 18 nodes was flat: the journal's thread 13%, socket writes 10%, history 8%, applying 7%, `epoll` 6%, and the leaders' taking and encoding of batches 4%.
A node's loop and its journal's thread woke about 11 times a round in all. With the optimising compiler on a busy host, loops took 10.2 cores against 12.0, but after 30 s the compilers still took 3.4.

| Messages that nodes send | A second | A round, of which the answers show 68 a second | Least, computed |
| --- | --- | --- | --- |
| To workers | 30,100 | 443 | 240 |
| From mergers to relays | 9,900 | 145 | 16 to 32 |
| Answers to writers | 4,350 | 64 | 64 |
| Between proxies and leaders | 6,900 | 101 | 32, with one proxy |
| Replication | 3,400 | 50 | 32 |

## Committing through few replica sets

`cluster.shards=2` on 48 nodes, with a tick of 5 ms, gave 14.2 / 27.0 ms on 6.5 cores, against 15.1 / 28.5 on 9.6 with 16 sets. That is a third less CPU for the same wait: the busiest loop was 90% busy, in code from the quick compiler.
Six disks then take what 48 would, and a leader's failure stops half of all partitions instead of a sixteenth (both computed). It is not the default.
