# Checking the promises from outside

The simulation and the benchmark were written with the system, and the simulation has neither the Kafka door's clients nor
the HTTP door. The audit was written from the docs and the client API, without reading either checker.

[Losses, retention and cuts in one direction](auditing-losses.md) have a page of their own.

## One reference, checked against the writes

The audit could have computed each stream from the layouts, as the nodes do, but would then share their mistakes. It reads
every stream once after the run instead, checks those reads against what the writers sent and were told, and checks every
other read against them by index. The checking code imports nothing of Braid.

Prefix feeds and partitions have no reference read. The checker picks their changes from the whole feed's by table, key and
partition, so a node that filters wrongly cannot agree with itself. A flood would add 2.4 million lines to the record, so
its writers and readers each record one checksum, which depends on the order within a key.

## Faults that aim

A leader feeds its third voter about every 90 ms, so an acknowledged write is often on only two disks. A random victim seldom
tests that. Two faults kill a shard's leader and its first follower together, and bring one of them back empty, to tempt it
into a majority with the third.

To see whether that works, seed 102 ran on 12 nodes whose replicas were wrongly trusted from their start. The emptied leader
lost acknowledged writes: three sequence numbers were given out twice, and writers got final errors. The same fault in a
flood lost none of the flood's, nor did any other fault show in the record. That run was ended before its final reads.

## What it found

| Seed | What clients saw | Cause |
| --- | --- | --- |
| 3 | An idempotent Java producer was told that 4 saved records were invalid. Then 310 were saved twice, and keys fell out of order. | The intake remembered five batches, as many as may be in flight on one connection. After a change of broker more can pass an unanswered one. An older retry now gets `DUPLICATE_SEQUENCE_NUMBER`. A longer memory would only have made it rarer. |
| 5, 13 | A valid cursor got a final `NOT_FOUND`. | A node that was cut off described the feed from before a resize, and the client believed that the stream did not exist. |
| 402 | A resize never took effect. | Its new streams got no partitions, so no stream was fenced, and the highest of no fences was taken for an abort. |

The cause of the first is inferred from the error and the code, since the record does not hold batches. Each has a test
that fails without its fix.

## On separate machines

On 48 servers of one core, the runs in bold broke the 1-second promise, and all but the diagnostic one led to fixes. Its limit was never changed.

| Seed, shards | Code | Longest wait when healthy | Cause |
| --- | --- | --- | --- |
| 301, 96 | Early in 0.3.0 | **11.4 s**, for HTTP pages | Each page of a whole feed opened a merger over every shard, and gained less than that took. See [HTTP](http.md#pages-of-a-whole-feed). |
| 301, 96 | With the first changes to pages | **1,219 ms** | |
| 301, 96 | With the later ones | 692 ms | |
| 303, 576 | Before `4794dec` | **4.3 s**, and 0.7 to 1.2 s for much of the run | A round of asking gained only one tick, and a link stalled in one direction. See [the wide merger](wide-mergers.md). |
| 303, 576 | `4794dec`, in a diagnostic run | **1,277 ms**, once | Not known. |
| 301, 96 | `4c79be8` | 214 ms | |
| 303, 576 | `4c79be8` | 493 ms | |
| 301, 96 | `1cc6396` | 553 ms | |
| 303, 576 | `1cc6396` | **1,241 ms**, for HTTP pages, and over 1 s on every door | Probably a saturated node: see below, and [the fix](wide-mergers.md#the-full-node). |
| 303, 576 | `eb0b32b` | 931 ms | |
| 301, 96 | `eb0b32b` | 617 ms | |

The two of `4c79be8` were on other machines, and their schedules of faults were written anew, with the same kinds. So they do not show
how much the fixes gained, nor that the wait of 1,277 ms is gone. In a healthy half minute of each, the median server was
12 to 13% busy and the busiest 71 to 78%.

The two of `1cc6396` had the same seeds, loads and schedules, on yet other machines. Seed 303 had one late delivery of a write from
second 194, and 428 from second 245. Node 0 led the catalog and 36 shards, and was the first address that the audit was given. At both moments it
lost touch with node 1. Twice, near seconds 183 and 200, it also lost its leads with no fault, and took them back.

| Seed 303, seconds 226 to 252 | `4c79be8` | `1cc6396` | `eb0b32b` |
| --- | --- | --- | --- |
| Node 0's CPU busy, with stolen time | 83% | 100% | 43% |
| Stolen time alone | 9% | 20% | 0% |
| The busiest server's CPU busy | 83% | 100% | 61% |
| The median server's | 13% | 24% | 25% |
| The audit's own machine's | 10% | 34% | 29% |

At `1cc6396` the audit's machine was busier too, and the changes since `4c79be8` touch neither replication nor merging. That points to slower
machines rather than slower code, but the two were never run on the same machines. After the run, one fixed loop took from 0.39 to 1.01 s of CPU
on the servers. Node 0 was the busiest in both runs, and it was not profiled.

The two of `eb0b32b` repeated the seeds, loads and schedules on new machines again, with 303 first. The median server and the audit's machine were about as busy
as in the failed run. Node 0 again led the catalog and 36 shards, but lost no time to its host, so not all of its gain is the fix's. The samples
of node 40, a leader, were destroyed with it.

| Second of seed 303 | Healthy waits over 500 ms | Who waited | At that time |
| --- | --- | --- | --- |
| 7 | 931 ms | The library's reader of all streams | A resize to 8 streams, before any fault. The busiest server was at 69%. |
| 177 | 801 ms | The whole feed, by library and HTTP | Nodes 15 and 16 lost touch with each other, with no fault. The busiest was at 77%. |
| 210 | 543 ms | The same | The busiest was at 67%. |
| 322 | 520 ms | The same | Node 40 had been lost half a minute before. The busiest was at 92%, with 18% stolen. |

The causes of these were not established. Seed 301's longest wait also came before any fault, in second 11, and to the same reader.

## The runs of 0.3.0

Each run below was made once, at commit `eb0b32b`. All six kept every promise that they test. A wait runs from a write's
acknowledgement until the slowest follower, on any frontend, has the change.

The first four had 16 cores of a 32-core virtual machine, and all the [faults](../docs/promises.md). The other two ran [on separate machines](#on-separate-machines):
48 virtual servers of one core in three zones, and the audit on one of eight cores, all AMD EPYC.

| `audit/run` | Writes | More in floods | Longest wait when healthy | Through faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| `--seed 501` | 128,012 | 2.5 million | 92 ms | 9.0 s | Passed |
| `--seed 502 --nodes 12 --shards 200 --secure` | 125,636 | 2.6 million | 95 ms | 10.5 s | Passed |
| `--seed 503 --upgrade-from` the jar of 0.2.0 | 135,526 | 2.6 million | 181 ms | 7.0 s | Passed |
| `--seed 505 --nodes 12` | 127,616 | 2.5 million | 76 ms | 8.1 s | Passed |
| `--seed 301 --server ... --seconds 200`, 96 shards | 155,951 | 2.3 million | 617 ms | 12.1 s | Passed |
| `--seed 303 --server ... --seconds 340`, 576 shards | 252,704 | 3.7 million | 931 ms | 16.7 s | Passed |

**With 576 shards on one-core machines, the 1-second promise held in one run, with little to spare.** The wait of 931 ms came 7 s into
the run, around a resize, and a later one reached 801 ms. The same run **failed** at the earlier commit `1cc6396`, with 1,241 ms, while
one node had no CPU to spare. Commit `eb0b32b` lightens that node's work: in the same half minute it was 43% busy, and the busiest server 61%.
Each run was on other machines, which differ in speed by a factor of two or more, so one pass does not show that the promise always holds
at this size. [The last section](#on-separate-machines) has the evidence, and the other runs that failed on earlier code, one of them unexplained.

The table below has the faults of the last two runs, whose single victims were picked to be leaders of their replica sets. Each time is the
longest until the next fault, from *sending* a write until a follower has it, so it includes the writer's wait. The times come from
the record, and no check limits them.

| Fault | Library alone, 96 shards | 576 shards | Any frontend, 96 shards | 576 shards |
| --- | --- | --- | --- | --- |
| Power cut to one node for 5 s, and later to a founder | 1.1 s | 1.1 s | 2.0 s | 1.3 s |
| A node paused for 8 s | 1.0 s | 1.1 s | 4.5 s | 4.2 s |
| A zone cut off for 12 s | 1.1 s | 1.7 s | 13.3 s | 7.6 s |
| Power cut to all 48 for 5 s | 12.3 s | 14.5 s | 13.7 s | 16.9 s |
| Power cut, and a restart on an empty disk | not run | 1.0 s | not run | 1.9 s |
| Power cut, and a restart on a disk four minutes old | not run | 1.0 s | not run | 1.1 s |
| A machine destroyed, and its node removed | not run | 1.1 s | not run | 3.5 s |

The audit's HTTP clients pick any node, also a silent one, and give it 3 s before they try another.

The library of 0.2.0 was tried once against six nodes of an earlier commit of 0.3.0, by 0.2.0's audit with `--server`, seed 504 and no
faults. It passed, with 53,609 writes. No test repeats this.

## The runs of 0.4.0

Each was made once, at commit `f7b515c`, with seeds that had not been tried, and passed, in 51 million checks.
[A later run](#the-last-run-of-040) failed. The earlier release for `upgrade` was built from `8cb17c9`. Another test used six of the 32 cores meanwhile.

| Seed | Scenarios | Minutes |
| --- | --- | --- |
| 1401 | `faults`, `cuts` | 7 |
| 1402, beside it | `retention`, `recovery`, `deposed`, `restore`, `upgrade`, `probes` | 9 |
| 1403, after the first | `deposed` on 12 nodes | 1.5 |

The thinnest margin was 2,823 ms of 3,000, while a leader was cut from both its followers. Only the reader of all streams, which waits
at hand-offs, took that long; the reader of the whole feed stayed under 1.5 s. The cause was not established.

## The last run of 0.4.0

It was made once, at commit `2804d38`, with new seeds, on a machine that was idle at its start. **Two of its eight scenarios failed.** Nothing was
run again, and no limit was changed. The run on 12 nodes was left out.

| Seed | Passed | Failed | Minutes |
| --- | --- | --- | --- |
| 2401 | `faults` | `cuts` | 5.5 |
| 2402, beside it | `retention`, `deposed`, `restore`, `upgrade`, `probes` | `recovery` | 8 |

**`cuts` broke the 3-second limit**, in 119 of 9,390 checks. The record has three spans of longer waits. In the last two, writes were
acknowledged within 40 ms. The cause was not established. The feed is moved during the cuts, and the slow reader waits at hand-offs.

| Cut | Longest wait | Who waited |
| --- | --- | --- |
| `LEADER_CUT_FROM_ALL_BUT_FOLLOWERS` | 3,712 ms | The writer, for its acknowledgement |
| `NOBODY_HEARS_LEADER` | 3,119 ms | Only the reader of all streams |
| `LEADER_HEARS_NOBODY` | 4,128 ms | Only the reader of all streams |

**`recovery` broke "An idle partition is never read"**, in 17 of 565 checks. The last write was acknowledged at 43.7 s, and every live reader
had it by 43.8 s. Between 48.1 and 49.2 s four nodes counted 66 to 123 more reads each, none of them empty. The same steps (12, 66, 68, 87 and 111) had
come between 45 and 47.4 s, so something seems to read the same spans again. One suspect is the HTTP group's poll of stream 7, which a resize
retired at 37.4 s. From 39.7 s on it got the same cursor every second, while the library's cursor of that stream advanced. That is not proven.

Three commits changed the product since `f7b515c`: `ec83507`, `845b496` and `2804d38`. From reading them, none explains either failure, but no run tested that.

## Five more scenarios, and the run after them

The promises on absent voters, slow nodes, kept segments, HTTP workers and recovery by one command got `absent`, `slow`, `heavy`,
`wholesale`, `blackout` and three workers that stall, crash and leave. They were first tried on a machine with a load of 50 to 150, where waits show nothing.

| Seed | What the trials showed | Then |
| --- | --- | --- |
| 2491, 2492 | **Kafka's search by time passed over records**, six times in three scenarios, also with no fault. The three that were looked into were library writes, saved together with Kafka records. | The block's encoder counted it as having a timestamp of 0. Fixed in `5beecee8`. |
| 2491 | `heavy` and `blackout` timed out while making their tables, and `absent` never saw the cluster ready. `wholesale` passed. | They were tried again with seed 2492. |
| 2492, 2493 | **`heavy` failed**, on six nodes with values of 5 KB. Every reader of the flood but Kafka's fell behind and expired. | Not explained, and not tried on an idle machine. |
| 2494 | `heavy` passed in its present form. | |

Two things changed in `heavy` between those. The journal now kept segments only from 48 MiB a second, so it went to three nodes and values of 64 KB.
And its reader of HTTP pages was dropped, as too slow for that load. **So the later pass does not show that the earlier failure is gone.**

Counts of each reader, every 3 s, in seed 2494:

| What | Reading |
| --- | --- |
| While a node was down or catching up, two readers of history got about 5 and 19 MB a second, of 62 written. Afterwards they got 80 or more. | It fits the floor of `HistoryRate`, which can be far below the rate of writes. Not proven. |
| A fast HTTP reader reached the one that trails by 15 s, and stayed at its position for 70 s, until all nodes restarted. | Probably a shared read that waits for its slower member. Not proven. |
| An emptied node was ready after 44 and 50 s. | About the retention, so the copy may end only when what it lacks has expired. Not proven. |

The whole audit then ran once, at commit `8e704f9c` with seed 2501, and upgraded from `8cb17c9`. **All 13 scenarios passed.**
[Promises](../docs/promises.md) has the figures. `cuts` took 1,017 ms of its 3,000, and `recovery` read nothing once idle, so neither earlier
failure came again. One run does not show that they cannot. The thinnest margin was 2,159 ms, in `slow`.

It took 15 minutes with two scenarios at a time, where 12 were planned. `slow` and `heavy` spend most of their four minutes waiting for the cluster to be ready:
a slow node's mark lasts twice as long at each relapse, and the same node was the victim three times.

Each scenario has its own process, since checking a record of some GB would stall the other's timed clients.

## What it cannot find

The audit passed on code in which the simulation then found two faults, each once in 20,000 runs. Both need a power cut at
one moment, and in both the catalog's voters did not know each other's addresses.

| What happened | Cause |
| --- | --- |
| A new cluster took 10 to 20 s to form. | Two founders restarted before they were recorded. Each greeted one founder at most, and then waited for an admission that needed both. |
| The catalog stayed without a leader. | A new node became a voter, and then all lost power. The others did not believe its greeting, since only their logs named it. |

It also passed `4c79be8`, in which a few hundred stalled HTTP or Kafka clients exhausted a node's memory. A read of the code then found
that. The audit has few clients, and they take what they ask for.

## What was wrong with the audit

Its expiry probes shared one fresh change under a retention of 10 s. On a busy machine they took 13 to 15 s together, so
the last rightly got `CURSOR_EXPIRED`. Each now has its own table.

## What is left

The 1-second check fails on a saturated machine, mostly in a run's first ten seconds. A run spent 174 s of CPU in its first
12 s, so four at once wanted more than the 32 cores that there were. Part of that was the Kafka door, which loaded its
classes at its first connection, and now does so before its node joins. The limit was not changed.

Parsing the record on all cores did not shorten the check (29 s against 24 s, one run each on busy cores), so it uses one.
