# A benchmark and a library for millions of writes

**Problem.** At 600,000 writes a second and one team, the benchmark's process used 6.4 µs of CPU for each write, nearly as much
as three nodes. At 3,000,000 that is 19 of 32 cores. A team was also read on one thread, whatever its number of workers.

All figures are single runs of 5 to 10 s, of `capacity.json` with a shorter warm-up, on a 32-core virtual machine that was
never idle. Its load average was 8 to 37, and over 80 for the first profile. The same work costs more on a busy machine, so
compare only the rows of one table.

**What the profile showed.** Writers' loops had 47% of the samples, the generator 39% and the team 7%. Little of it was
arithmetic. A loop fetched four objects for each write from another core's cache, and went over each write five times. And in a
run that outlasts its retention, every acknowledgement took one lock for the whole process, and wrote into arrays that doubled.

| At 600,000 a second, back to back | Clients' cores | µs a write |
| --- | --- | --- |
| Release 0.3.0 | 4.12 | 6.9 |
| The same nodes and library, with the new benchmark | 2.77 | 4.6 |

| The same load, on nodes that make a block once | Clients' cores | µs a write |
| --- | --- | --- |
| Old benchmark, old library | 3.83 | 6.4 |
| **New benchmark, new library** | **2.20** | **3.7** |
| And encoding into a buffer of the thread | 2.08 | 3.5 |

So about 2.2 µs came from the benchmark and, by difference, about 0.5 from the library. The old nodes' cost did not change (6.57
and 6.56 cores). Their p99 was 84 ms under the old benchmark and 416 under the new, close to their limit and 7 s after a cold
start. That pair was not repeated, and the second run had two threads each for drawing and four loops for writers, against four
and sixteen. The changes below were not timed one by one.

| Change | Where | Why |
| --- | --- | --- |
| Each thread appends its acknowledgements to chunks outside the heap, which are read only if a cursor expires | Benchmark | No lock, and nothing for the collector to copy. It takes 24 bytes a write. |
| Zipf by the alias method; a value's fields from tables; hex digits eight at a time | Benchmark | Every field is still drawn afresh. `DrawsTest` checks the distributions. |
| Two clock readings for each burst of a writer, not one for each write | Benchmark | All count as sent at its start and as late as its end, so lateness is never understated. |
| Eight loops for writers at 3,000,000 a second, not 32 | Benchmark | Tidewell keeps its four. |
| A worker decodes and checksums a batch by itself, and takes the team's lock only to check and time it | Benchmark | The team keeps one state, so hand-offs, rewinds and expiry are checked as before. |
| The caller joins its write to the shard's last, up to 8 KiB | Library | The loop's only work for a single write is to complete its future. A batch of one such run is not copied again. |
| `Table.shardOf` takes two divisions; a plainer search for the delimiter | Library and nodes | Partition and shard of a key went from 140 ns to 85, on a very busy machine. |

| Option | Verdict |
| --- | --- |
| Encode into a buffer of the calling thread, and size each run from the last ([built](../experiments/thread-local-encoding/README.md)) | 6% less in one pair of runs and 7% in another under unlike loads. Left out: it needs a thread-local, a guess at sizes and a second path for large values. |
| A pool of ready values | No. Repeats would compress better than the format says. |
| A check of its own for each worker | No. It cannot see a hand-off passed early, and an expiry would stop only one worker. |
| A callback in place of the future | Not built. The future's two atomic steps are about 6% of the samples, and the benchmark should use what users use. |
| Drawing writes on the writers' own loops | Not built. It would end the remaining transfers between cores, which are the largest part. |

**Wrong guess.** I expected about 1.5 µs once the searches and locks were gone. The rest is cache misses, each about 5% of the
process: a partition's highest acknowledged number, which all writers share because the check needs that, a slot's partition, the
buffer's lock and the future.

## How far it goes

| Load | Clients' cores | Generator late, p99 | Notes |
| --- | --- | --- | --- |
| 1,200,000, one team | 3.8 | 1.8 ms | With the thread's buffer |
| 2,100,000, one team | 6.0 | 3.8 ms | With the thread's buffer and a profiler. The nodes' p99 was 540 ms. |
| 3,000,000 on nine nodes; on six with their files in memory | 14.3; 10.4 | 8 s; 10 s | Not held. About 2,100,000 and 1,600,000 were acknowledged, until the writers' buffers were full. All checks passed. |
| 3,000,000 values of 70 bytes, on nine nodes | 9.5 | 53 ms | Held, with a p99 of 203 ms. The median lateness was 1 ms, at a load average of 33. |
| 140 values of 1 MiB | 0.67 | 3 ms | Release 0.3.0 took 0.75 cores for 146 |
| 990,000, 60 teams | 20.7 | 69 ms | Not held (p99 5.8 s). With the nodes, the machine was full. |
| One team catches up, beside 600,000 live | | | 3,600,000 changes a second, on nine threads |

A delivery costs 0.3 µs: 29% is LZ4, 17% the checksum, 11% the team's state and 7% the socket. So 60 teams at 1,500,000 need about
27 cores for reading alone, and cannot be measured on the nodes' own machine.

Once 64 buffers of 64 MiB are full, the collector takes a third to a half of the time. A run past the nodes' limit therefore says
little about where that limit is. Raise the rate in steps.
