# A flood and its neighbours

**Problem.** One table's writers of 1 MiB values held up every other table. With the flood in a process of its own and a healthy
team at 15,000 writes a second, that team's p99 went from about 25 ms to 406 ms beside four clients, and 467 ms beside sixteen.
The 8 and 17 s that were first reported did not appear for the healthy team here. They match what the flood's own writes waited.

All runs are `workloads/neighbours/run` on three local nodes, on a machine that was busy with other work (load 40 to 140 on
32 cores). Each row is one run, and they are of different commits, so only large differences mean anything.

## Where to share

| Option | Verdict |
| --- | --- |
| Quotas, as Kafka has | Not built. They need a setting for each team, and waste what is idle. |
| Delay the flood's acknowledgements | Not built. It needs no memory, but the delays reach seconds, and a writer takes that for a dead proxy and sends everything again. |
| Let writers back off by themselves | They did already, for each shard, from 120 ms. The least window is one change, so sixteen writers still had 192 MiB on their way. |
| A gate before the leader's encoder, with a window set by delay | Taken. Everything behind it is first come first served, so the queue must be before it, where it can be kept apart. |

## What each step gave

Sixteen clients. The steps add up.

| Step | Healthy p50, p99 (ms) | Flood (MiB/s) |
| --- | --- | --- |
| Before | 153, 467 | 391 |
| The gate alone | 287, 856 | 529 |
| A proxy's full link still takes small batches, and heavy writers go straight to leaders | 214, 651 | 433 |
| The window forgets its quickest answer only at its least size, and grows by a quarter | about 42; p99 of 90 to 170 once settled, 1,400 at the onset | 583 |
| 2 ms of slack beside a light writer | 27, 541; 40 to 70 once settled | 514 |
| Large values take turns in their writer | 15, 34 | 421 |
| 8 ms of slack instead, on a later commit | 25, 110 | 748 |
| 2 ms again, on a still later one (two runs) | 16, 43 and 18, 56 | 377 and 342 |

So the tight slack may cost the flood half of what it could have. A slack between the two is worth trying on a quiet machine.

**Wrong guesses.** The gate alone made things worse, and I blamed the proxies. Counters showed that the window had grown to
64 MiB. I had taken the writer's rule, which forgets the quickest round trip a little with each answer. A node sees thousands
of answers a second, so within one second its own queue passed for the length of the way.

Then the first three seconds stayed bad. Heavy writers reach leaders directly only after a reading of their rate, and until
then one proxy took 192 MiB and all the resends, on the links that also carry replication. Asking for routes sooner did not help,
since sixteen writers each stay near the rate from which direct routes are given. Limiting what a writer sends did.

## Not slowing a cluster that has one heavy load

A window of 1 MiB with a tight slack would cost throughput whenever the disk hiccups. So the gate is tight only while some
account writes under a sixteenth of what another does. Otherwise it lets in at least 16 MiB, which is what four shards took before. The
price: the first writes of a table that has been silent for 10 s meet the wide gate, about 160 ms at 100 MB a second.

At 1,800,000 writes a second (`capacity.json --rate-scale 0.6`), p99 without and with the gate was 99 and 131 ms before that floor, and
279 and 144 ms after it. That is noise. It needs a comparison on a quiet machine.

## One rule for what is held

Connections and subscriptions do not drain, so turns do not apply to them.

| Option | Verdict |
| --- | --- |
| An equal share for each token in use | Not built. A newcomer's share must be taken from someone, which closes healthy connections. |
| Take more only while holding less than a multiple of what is free | Taken. The writer's buffer already did this for shards. With a multiple of 4, a lone token loses a fifth of the limit, and not half. |

A kept-alive HTTP connection always holds a few hundred bytes, so the budget took it to have been waiting since its last request. Its
next large body was then the first to be closed. That fits the test that had failed now and then with a closed connection.
Which test it was is not recorded. [A large head still had that effect](bugs/idle-time-counted-as-a-stall.md).

## The limit on subscriptions

A node of 256 MB admitted 32,768. With each on a partition of its own, and one change written to each:

| Subscriptions | Live heap | Until all had the change, once open |
| --- | --- | --- |
| 32,768 | 145 MB | 43 s and 17 s |
| 8,192 | 46 MB | 0.4 s and 0.2 s |

Each takes over 4 KiB in two flows, a merger and a watch, and the old generation is half of the heap. The limit is now one for each 32 KiB.
Subscriptions that share a view cost far less, and could be counted apart.

## A hot key beside quiet streams

One worker had four streams and handled 5,000 changes a second. After a burst of 150,000 to one key, the other streams waited 20 to 28 s, in Java and over HTTP.

In the library, streams took turns by pages, and a backlog's page has thousands of changes. They now take turns by expanded bytes. The longest wait became 1.06 s, which is one page of the backlog.

Over HTTP, pages go to the oldest stream on purpose, since a stream that is slow to open would otherwise expire.

| Option | Verdict |
| --- | --- |
| Always admit small batches, however new | A page would no longer wait for a stream that is behind and slow, which would then starve. |
| Give every other page to the newer streams | It needs state or dice, and two hot streams would still shut out a quiet one. |
| **Before a batch fills the page, the others have a turn** | Chosen. Pages that are not full are as before. The longest wait became 0.36 s. |

The turn waits up to 25 ms for streams that are opening. A stream whose own first batch is over half a page has a backlog too, and waits for the older one.

## One read of large values

An HTTP read of 900 values of 1 MB that compress well held up writes for 5.1 s and `/health` for 2.9 s. **The guess** was that Netty looks at the clock only every 64 tasks. That is so, and loops now look after
each task, but the script still showed 5.1 s. The cause was that each large write resumed its answer twice, once itself and once through the socket's writability, so the tasks multiplied and every other
task queued behind them. With one resume at a time the longest waits were 0.24 and 0.10 s. Each figure is one run on a crowded machine.
