# Followers that commit, merge and lead

**Problem.** On separate servers a leader did three times the work of its followers, full leaders set the ceiling, and a change took two hops after it was on two disks:
the follower's ack, and the page from leader to relay. On 48 servers one leader was full from 1.5 million writes a second on, while 32 followers were 50 to 85% idle.

Figures are p50 / p99 in ms, from virtual machines of 32 cores, a new one for each of three series. Every delivery was right. [Switches](../experiments/followers/README.md) took turns each second
within a run, so each figure is the median of about six seconds' own. Their p99s spread over 4 ms or more, so **differences under 2 ms in a p99 are not established.**

## Each change's gain

| Change | Where | Without | With | Server cores |
| --- | --- | --- | --- | --- |
| **Loans** | 12 nodes with one core each, 1,275,000 writes a second, two teams; one run each | 63 / 164 | 35 / 68 | 4.7, 6.9 |
| | The ceiling on 48 separate servers of two cores, on different machines, and with others' changes too | 4.4 million a second | 7.5 to 8.2 million | |
| **Pages of 2 KiB do not wait for their round** | Tidewell, 48 nodes | 16.8 / 29.6 | 15.5 / 25.9 | 11.3, 11.9 |
| | 23 nodes | 10.7 / 22.1 | 10.0 / 18.9 | 11.3, 11.8 |
| | 3 nodes | 8.4 / 15.6 | 7.8 / 15.7 | 5.1, 5.5 |
| **Relays that lead merge for their crowd** | 3 nodes, in two series | 11.8 / 23.4; 7.8 / 15.7 | 12.0 / 20.2; **8.4** / 15.7 | 4.8, 4.6; 5.5, 5.5 |
| | 3 simulated nodes with hops of 1.1 ms, lone writes, mean | 6.50 | 6.45 | |
| **Those followers commit by themselves** | 3 nodes, in two series | 12.0 / 20.2; 8.4 / 15.7 | 11.7 / 21.2; 8.4 / 15.2 | 4.6, 4.5; 5.5, 5.2 |
| | The simulated nodes | 6.45 | **5.26** | |
| The last three together | 7 nodes | 7.5 / 15.5 | 7.0 / 15.0 | 8.3, 8.9 |
| | 3 nodes, a tenth of the rate | 6.4 / 16.9 | 6.4 / 17.3 | 3.9, 4.2 |

**The targets of 10 ms on three nodes and 20 on 48 are not met.** On one machine, merging and committing on followers gain nothing, and in one series merging there cost 0.6 ms of the median. Each switch moves the mergers, which may be a part of that.
They were kept for the hop that they save between machines, which only the simulation shows so far. Merging alone gains nothing: a follower that merges only trades the page's hop for the notice's.
TLS and feeds of the teams' own were not timed.

A relay still waits while it or its machine is 80% full, since [waiting won there](one-frame.md). My first rule took a tick of 16 ms as the sign of that. On separate servers idle relays then waited 7 ms, because others had set the tick.

| What lost | Without | With | Why |
| --- | --- | --- | --- |
| Readers sit on the followers of each stream, with no relay; 48 nodes, separate runs | 16.1 / 29.4 | 18.4 / 31.5 | The relay's stages fell from 2.4 to 0.1 ms. But a worker's eight streams are in eight sets, so the last stage rose from 0.9 to 2.6, and the commit from 3.2 to 4.6. |
| The first follower merges for the relays; 48 nodes | 21.5 / 40.3 | 21.4 / 40.7 | 0.8 more cores. Between machines it would save a hop, but each change would need one more particular machine to be quick. |
| Every relay merges what it holds; 48 nodes | 21.5 / 40.3 | 21.1 / 33.7 | 0.9 more cores, since no follower is spare then. The p99s' ranges overlap. |
| Six teams read at the first follower, not the leader; 48 nodes, separate runs | 21.5 / 34.6 | 17.8 / 30.2 | Not established: the ticks were 20 and 12.6 ms, and the commit's stage differed by 0.3. A paused follower would then stop readers, as it does not today. |
| One node leads all twelve shards of three nodes, and its followers serve; separate runs | 11.7 / 21.2 | 12.0 / 19.5 | The hop to a proxy went, and the leader's stages grew by more. |
| No commit notice for a follower that is late | 11.7 / 21.2; with one leader 12.0 / 19.5 | 11.8 / 18.4; 12.3 / 22.7 | No gain, and a slow disk would hold up its readers. |

Three runs on a host that withheld 9 to 14 cores are left out.

## A follower's own commit

When the leader has synced an entry it says so, in the message that used to be the commit notice. The follower commits what both have saved. So its wait is the longer of two ways that run side by side,
hop then sync and sync then hop, in place of hop, sync, hop and hop. Only a follower with readers is told. One that has not acked when the others commit still gets the notice, so a slow disk costs its readers no more than before.

**Why it is safe.** The leader vouches for what it would commit on that follower's ack alone. What is new is the time between: the leader may since have crashed, lost its disk or changed the members. With three voters every
later election needs this follower's vote or the leader's. The follower votes in a new term, and so has forgotten the vouch or has the entry. The leader has the entry, or has lost its disk and is trusted only through an election that includes the follower.
A replaced process that still runs is covered by the rule that its successor must save the leader's whole log.

| Condition | Without it |
| --- | --- |
| The leader has saved the entry | The model loses a committed entry, and `aFollowerWaitsForItsLeadersDisk` fails. |
| The two are a majority, also of former voters | The model loses one, and `twoOfFiveVotersCommitNothing` fails. |
| An entry of the leader's term is committed | The model loses one, in four terms, and a story fails. |
| The follower forgets the vouch in a new term | The model loses one. In the code it is a field of the term's own object. |
| The follower has saved the entry | A story fails. |
| The follower is trusted | A story fails. It is kept because untrusted acks count toward nothing. The model was not searched without it. |

`ModelTest` has those searches. Larger ones found no broken promise: three nodes with three terms, three entries and a restart (7 million states, and 5 million from an absent voter), with two terms and two restarts (25 million), and four voters (4 million).
`ReplicationFuzzTest` now plays its seeds a second time with readers at every replica, and fails when any two replicas apply different entries. The seeded runs of the whole system have such followers wherever a merger reads one.

**What the earlier patch had missed** is a read of the present. `confirmCommitted`, which gives Kafka's end offsets without a log entry, assumed that the leader knows of every commit. A consumer could have been told of an end before a record that it had read.
Now a confirmation needs the answer of each follower that may be ahead, and that answer carries its commit index. Waiting for all that was vouched for would have been simpler, but hangs on two full disks.

## Loans

| Option | Verdict |
| --- | --- |
| Every node always leads a third | Not built again. It triples a round's messages, which [set the wait](few-messages.md) at any but the highest rates. |
| The first follower merges | See above. It takes only the pages off a leader, whose largest cost is compressing blocks. |
| Change the order of the replicas in the catalog | The planner would change it back, and proxies and relays would move each time. |
| **A record beside that order, for one shard** | Chosen. Routes, mergers and handovers follow it, and other roles do not. |

A node that is 75% full asks its followers how full they are, and every 4 s gives each at most one shard, if the taker would end up less full than itself. So it also serves a machine that is merely slow.
It is no use to a set with one busy shard. A loan ends once the lender would stay under 55%.

My first rule took a shard to cost its share of all the leader's work, so that none could go back and forth. On paper that stops at three, two and one shards, with the leader still full. It was no upper bound either, since a stream's
home carries its merger. So the estimate now allows for the cost of holding a replica, and a shard that has changed hands rests for 30 s.

## Catching up

The collector's log showed what [the earlier entry](catching-up.md) had only suspected. During a catch-up by streams, 25 to 60 MB survived each collection, and each node paused for 11 ms twice a second. Most of that was pages which the reader
already had, kept for a quarter of a second in two rings. A flow that reads history now keeps 128 KiB of them. Then 10 to 25 MB survived, with pauses of about 8 ms. These were single runs on a crowded machine.

On the quiet machine, three reads of 2.4 million changes in a row gave the live team a p99 of 33, 21 and 14 ms before, and 29, 16 and 20 after, in one run each. **So no gain in the wait is established,** and the first read is level with 0.6.1's 28 at best.
That one is cold. In a short profile, a fifth of a loop's samples were linking lambdas, and the compilers took twice the loop's time.

## Two flows of an idle stream

A test of 600 idle streams counted 648 mergers. A second reader's flow began ahead of the first, but gave no sign of that until its heartbeat, a second later. It now asks for one page beyond its start, and the test demands exactly 600.
For that, an idle stream also keeps its one merger beside a crowd.

## What stands in the way

A profile of three nodes at 600 changes a round, with 60 teams, on a crowded machine:

| % of the busiest loop | | % of the readers' threads | |
| --- | --- | --- | --- |
| Applying entries | 30 | LZ4 | 24 |
| LZ4 for pages | 10 | The benchmark's checks | 26 |
| The rest of merging, and finding the ready pieces | 12 | Stepping through changes | 16 |
| Visiting subscribers | 5 | Reading the socket, and copying each page out | 18 |

- **No step of the read side is worth more than a tenth of a loop.** A hop on one machine takes 0.1 ms, and the rest of each stage is the wait for a loop that is 55 to 73% busy. So saving hops gains little here, and should gain 1 ms each on separate servers.
- **The p99 lies in the collectors' pauses.** The three nodes pause for 6 ms about once a second in all, and the benchmark's process for 7 ms every two seconds. That is 1% of the time, and a change passes most of them.
- **The client was not changed.** Its copy of each page is 57% of its process's garbage, but a batch may be kept for any time, so that array cannot be reused.
- **A slow relay or client still makes the tail on separate servers.** Loans move only leading and merging. Nothing races a slow machine, for the reasons in [the entry on shortcuts](shortcuts.md).
