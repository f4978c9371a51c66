# The tick: wait against cores

**Problem.** On three nodes Tidewell took 5.0 server cores, where the aim was half of Kafka's 5.5. Of the 6.3 in one profile,
2.5 were socket threads, and 1.6 of those in the kernel. 240 workers and 64 writers at 200 ticks a second make 61,000 sends,
each about 22 µs, most of it waking the receiver. No work on bytes can lower that. Only fewer ticks can.

Single runs on a quiet machine, commit `e3eb2f7`, 12 s measured:

| Tick | Wait p50 / p99, ms | Server cores |
| --- | --- | --- |
| 5 ms | 11 / 21 | 5.0 (4.4 on a quieter host) |
| 10 ms | 16 / 27 | 3.2 |
| 15 ms | 21 / 35 | 2.8 |
| 20 ms | 25 / 40 | 2.4 |

| Option | Verdict |
| --- | --- |
| 5 ms for every small cluster | As it was. It loses on cores, and 500 writers overran it. |
| 10 ms | The knee of the curve, but less than twice as good as Kafka in cores. |
| 20 ms everywhere | Twice as good in both, but a cluster with ten clients would wait 15 ms more to save nothing. |
| Pace only the readers | Not built. It adds the same wait, and saves only the readers' share. |
| The tick follows the number of clients | Taken. 5 ms up to 20 clients a node, 10 ms up to 40, then 20 ms. |

One node decides, and the others and the writers learn it with the clock that they already follow. While they disagree, for a
few seconds, batches are only less well aligned.

**The floor on three nodes.** A p99 of 12 ms on 3.7 cores was the aim against a Kafka with lighter clients. It needs a tick of
5 ms at most, where the sends alone cost 1.3 cores and the rest 3.1. And a change passes seven turns of loops, a sync and a
client thread that serves twenty workers, which together took 8 ms at the median. I found no design that has both.

**The floor on 48 nodes.** There the tick is 20 ms, and a tick is about 560 messages. In a profile of 8.4 cores, the kernel had
2.6, history files 0.5, the collector 0.4, and the rest was flat: no Java method had over 1%. A leader wakes six times a tick
and spends 2.7 ms on 190 changes, with cold caches, in code from the quick compiler, since 48 JVMs share 32 cores.

| Tried on 48 nodes | Server cores |
| --- | --- |
| [The third copy in bulk](spare-follower.md), cheaper batches, and copying a page only when its socket is written | 6.0 to 6.5, from 6.5 to 6.7 |
| Both compilers | 7.8 against 9.5 on a noisy host, but waits of 5 s in the first 20 s |
| The serial collector | No gain |
| A tick of 40 ms | 4.2 against 6.0, which is under half of Kafka's, with a p99 of 61 ms against 37 |
| Napping between the messages of one tick | Not built. By a count of wake-ups it would save about 4%. |

The default stays at 20 ms there: the wait counts first.

**Version 0.3.0** took 5.2 cores against Kafka's 10.0, so I looked for the last 4%. A profile of all 48 nodes was still flat: system calls 34%, sealing
history 10%, applying entries 8%, the compiler 5%, and no Java method over 1.5%. These are single runs on another, faster machine, where three runs with
no change took 3.7 to 3.9 cores:

| JVM options | Server cores |
| --- | --- |
| The quick compiler inlines larger methods | 4.2 |
| It inlines methods with deeper stacks | 3.8 |
| The serial collector | 3.8 |
| One compiler thread, and trusting final fields | 3.9 |
| The optimising compiler alone | 5.4 |

None gained. A tick of 25 ms should close the gap, but would only trade wait for cores, and Tidewell on slow machines has 5 ms to spare.
