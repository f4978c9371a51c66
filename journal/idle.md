# What waiting costs

**Problem.** At ten writes a second, 48 nodes took 1.1 to 1.35 cores and had a p99 of 46 to 63 ms. The targets are one core
and 25 ms.

I expected the pings of links to be the cost. They were the smaller part: sending was 12% of the samples. A node's loop woke
70 to 130 times a second, for about 280 µs each time whatever it then did, because its caches were cold. Its timers each drifted
on their own, and so did every other node's pings.

| Option | Verdict |
| --- | --- |
| Silent links while nothing is outstanding | Not built. A subscription is always outstanding, and a reader must still notice a cut within 0.9 s. |
| Pings much further apart | Not taken. What is left between the gap and the 0.9 s is all that a pause may last. They went from 250 to 300 ms. |
| A node's timers on one grid of 50 ms | Not enough: 5,400 wake-ups a second and 1.2 cores, since pings still arrive at any time. |
| The same grid on all nodes, by the wall clock | Taken. With the JVM's counter sampler off too: 3,400 wake-ups and 0.96 cores. |

These are single runs of 20 to 30 s on a busy machine. A wrong clock only puts a node on a grid of its own.

The wait had several causes, each found once the one before was gone:

| Cause | Remedy |
| --- | --- |
| Nearly every write was its writer's first to that shard, and cost two round trips and a tick | [Lanes are opened ahead](busy-writers.md). The median fell from 21 to 8 ms. |
| A stage waited for any sender that it had heard once | It waits only for regular ones |
| A writer's link was closed after 12 s unused | The link used last stays for 60 s |
| A node's first write loaded about 100 classes and made about 200 lambdas | The class archive is trained on a short workload, not on an idle node. That doubles the time to make it. |
| A write within two ticks of its writer's last waited for the next tick | A second lone write goes at once too |
