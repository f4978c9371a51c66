# What watching may cost

The page and the metrics should add under 2% to the servers' cores at Tidewell's load: about 0.13 cores on 48 nodes. The
first figures are the nodes' CPU time from `/proc`, on a shared 32-core machine with a load average of 60 to 150. "On" is one
page asking every second, and every node scraped every 15 s.

## Choices made by counting, not by measuring

- **The map** comes from the readiness sets, when asked. A counter for each partition would put work on the write path
  whether or not anybody looks.
- **Lag** uses the code of `group show`, so the two cannot disagree. Unbatched, 60 groups of 32 streams on three shards
  each need over ten thousand calls a round. So one node measures for all, with one message a leader for each step.
- **The wait** needs the stamp of a page's oldest change. The page's end is free, but hides a stall: a page held up for
  seconds ends at the present. So a page carries that stamp.

## Measurements

| Version | Cluster | Off | On |
| --- | --- | --- | --- |
| first | 48 nodes at Tidewell's load, alternating 10 s windows | 11.7, 9.6, 8.5 | 11.6, 9.2, 6.7 |
| first | the same nodes idle, with 60 stopped groups | 0.75, 0.74 | 1.73, 1.53 |
| second | 12 idle nodes, with 60 stopped groups | 0.21 | 0.35, 0.35 |

The first row says nothing: the JVMs were still warming up, and that drift is far larger than the effect sought. The
second was a surprise, at about six times the allowance. Three suspects were removed together, so their shares are not
known:

- A stopped group's count was read from history in every round, though it never changes. It is now kept.
- Every replica was surveyed every 2 s. A healthy survey now stands while the nodes' short reports agree with it.
- All 48 nodes formatted every group's metrics, in code too rarely run to be compiled. Now three do.

The third row has a quarter of the nodes, so it does not show what these changes gained. Of its 0.14 cores, 0.07 were
the JIT compiler, 0.05 the nodes' loops and 0.01 the HTTP threads.

## What the profiler said

Guessing had run out, so the nodes were sampled under load, and the samples in the monitoring code and the HTTP threads
summed. That has far less noise than a difference of two totals, but it misses wake-ups, pings and compiling.

| Version | Cluster | HTTP threads | Lags | The rest of the monitor |
| --- | --- | --- | --- | --- |
| second | 12 nodes at a quarter of the load | 0.032 | 0.035 with the rest | |
| metrics without a link | 48 nodes at full load, shared machine | 0.023 | 0.027 | 0.050 |
| only leaders asked each second, lags every 15 s | the same, idle machine | 0.013 | 0.024 | 0.025 |

- Most of the HTTP threads' time was not scrapes. Each scraped node kept a client with a link to itself, and its timer and
  pings cost 2.5 ms a second, which would be 0.12 cores on 48 nodes. Silent links would need a new protocol. So the door
  now asks its node directly, and the node checks the token.
- Most of the rest runs once a second, too rarely to be compiled soon. So it was made rarer: only the 16 leaders are asked
  each second. A page that refreshes every 2 s would have saved as much, and was not as good a page.

In the run of the last row, windows of 15 s (on, off, off, on) gave 6.37, 6.12, 6.17, 6.35; then 6.58, 6.56, 6.67, 6.67;
then 6.58, 6.15, 5.93, 6.19. That is 0.19 cores more, with a standard error of 0.10. The allowance of 0.13 lies between
the two methods, so it is not shown to be met.

## Groups that are behind

Both methods had only groups that kept up. On 48 idle nodes with 60 stopped groups that had never saved a checkpoint,
watching cost far more. The bisection for a group's oldest change ran in every round, with probes that moved with the
clock, so the cache of counts never hit. That change is the same for as long as the group stands still, so it is now kept.

| Six cores that others also used, windows of 30 s | Off | On |
| --- | --- | --- |
| Sought in every round | 0.52, 0.54, 0.49 | 1.13, 1.06, 1.09 |
| Kept | 0.51, 0.50, 0.47 | 0.74, 0.69, 0.62 |

An idle node pays a whole wake-up for each ping, so these overstate the cost under load.

## Under the allowance

Windows of 3 s cancel the machine's drift, and gave 0.18 ± 0.04 cores on 7.8, or 2.4%. Then three things changed together:

- The reporter's questions go down a tree whose last step is a link that replication has anyway. It had 47 links to ping.
- Counting a group's lag became cheaper.
- Showing a group appended an entry to its shard, to prove that the node still led. The monitor does without that proof.

Three runs then gave 0.065, 0.101 and 0.080 cores. The nodes themselves had become cheaper meanwhile, at 5.0 cores, so the
allowance had shrunk to 0.10. The mean is 1.6%, and one run of the three is above 2%.

| Where, mean of the three runs | Cores |
| --- | --- |
| The nodes' loops. By the profiler, 0.006 of it is lags and 0.020 the rest of the monitor. | 0.045 |
| Compilers, still at work on code that runs once a second or less | 0.016 |
| HTTP threads | 0.011 |

If more margin is needed, the page's question to each leader, once a second, is the next thing to make rarer.

The costs in [Monitoring](../docs/monitoring.md) were measured at `bfeeff8`.
