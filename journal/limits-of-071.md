# Release 0.7.1 at its limits

Three nodes ran as separate processes on 14 cores that many others used. The machine's load was between 90 and 500, so a node got a fifth to a half of a core.
**The waits show whether Braid collapses, and say nothing of its speed.** For the same reason, rates and keys stayed far below what a quiet machine takes.

## Ten times the usual

Each load ran once. One node was killed after 20 s, and started 10 s later. A probe wrote 50 changes a second to another table, and read them back. Heaps were 768 MB unless noted.

| Load | Writes saved | The probe's worst wait | Healthy after the load | Also checked |
| --- | --- | --- | --- | --- |
| 10,000 tables, retention 20 s, 10,000 writes a second | All, at that rate | 0.3 s | 0.3 s | |
| The same with latest values, before [the fix](bugs/waiting-trims-walked-all-tables.md) | **Under half, in twice the time** | **59 s** | **Not within 120 s** | |
| The same, after it | All that were sent, at 6,200 a second | 5 s | **43 s,** at a load of 180 | |
| 20,000 groups | All, at 10,000 a second | 2.5 s | 12.5 s | All are listed in 0.7 s |
| 600 teams, 5,000 writes a second | All, at that rate | 1.3 s | 3.2 s | No error, and each kept up. Their changes were not compared. |
| Four writers without a limit | All 11.6 million, at up to 630,000 a second | 2.8 s | 0.5 s | Count and sum, read back |
| New keys with latest values, without a limit, on 256 MB | All 4.8 million | 6.8 s | 4.2 s | Count and sum of the snapshot |
| Six writers of 8 MiB on 256 MB, without a fault, before [the fix](bugs/writers-of-large-values-ended-nodes.md) | **A node ended** | | | |
| The same, after it | All | | | |
| Eight writers of 7.5 MB on 256 MB, with three pauses and a kill | One writer gave up after 60 s | | 25 s | No node ended |

The first row is the control of the next two, though the machine's load was then only 90. With latest values, each table has files of its own in each shard, which a restarted node must copy. Whether that explains the 43 s was not traced.

## The soak

It ran for an hour at low priority, on the build from before these fixes, with heaps of 256 MB and a retention of 90 s. It had 1,000 writes a second for three teams, 500 for 20 tables with latest values, and 200 through Kafka for two groups.
Snapshots were read, and tables, feeds, groups and writers were made and dropped. Every six minutes one of two nodes was killed.

| On the node that was never killed | Minute 4 | 24 | 44 | 59 |
| --- | --- | --- | --- | --- |
| Heap after a collection, in MB | 47 | 57 | 63 | 62 |
| Files | 943 | 896 | 954 | 816 |
| Descriptors | 86 | 89 | 88 | 82 |
| Threads | 85 | 85 | 85 | 85 |

The heap's growth was the cache of history files' indexes, which has a share and reached it. The benchmark checked 3,611,869 writes and 10,835,607 deliveries, and found none lost, repeated or out of order.

Waits did not grow with time, but followed the machine's load: the probe's worst in a minute was 0.2 s at best and 74 s at a load of 500, when Kafka's producers also gave up on 2,523 records. After nine of the ten kills the cluster was not healthy within a minute of the restart.
There was no control for that, so it should be repeated on a quiet machine.

## The fuzzers

Native and Kafka requests are made from their declarations, so new ones are fuzzed unasked. HTTP lacked the requests to declare, seek, join and leave a group, and to resize, rebalance and drop a feed. It has them now.

`testing/fuzz 30` got through only one seed at low priority. HTTP and the plain cluster passed. On the secured one, two tests ran out of their ten minutes, and one failed because a paused node hung up during a login, which the test now allows. No node ended.
**So thirty minutes of fresh seeds have not passed.**

## A second reading of the new limits

| Limit | Why it stands |
| --- | --- |
| A position that turns up below a saved one | To tell it from a repeat, a shard would have to keep every position for good. |
| Two sources with one key | The changes equal those of a row that moves between the two. |
| A removed host under its old id | The node's state and the host's messages are those of a cluster without the removal, which must be able to start. |
| An epoch that falls with the clocks | Two restores of one backup, with equal clocks, begin in equal states, so the second cannot be sure to pass the first. |
| A tombstone that is missed without a group | The fetch equals that of a new consumer, and [three options](bugs/tombstone-missed-without-a-group.md) fail on that. |
| The dropped positions of a name from 0.7.0 | The claim's epoch could narrow it, but a home that was recovered between the bid and the claim still looks the same. This is the weakest: it has no test. |
