# One budget for a node's heap

## The problem

About twenty classes each took a fraction of the heap, and the fractions came to twice the heap. Each held against its own flood. Under
`workloads/neighbours/run-mixed`, which is six floods at once on nodes of 256 MB, two of three nodes of 0.5.0 ran out of memory within 40 s.
Work was also admitted by the free memory of an instant, so a refused HTTP writer had no place in any queue.

## Options

| Option | Verdict |
| --- | --- |
| Fixed parts that add up to the heap | Not built. Each flood would get a third of what it has today, also on a node that does nothing else. |
| One queue for all work | Not built. A log or a window cannot wait for memory, since its entry is committed. Slow readers would hold up writes. |
| One ledger, with a floor and a ceiling for each use | Taken. The ceilings are about the old fractions, so one flood meets about the old limits. Several shrink each other. |

Requests and large entries reserve before they start, in order of arrival. Mergers reserve their credit. Logs, windows, pages and groups report what they hold.
Caches, the catalog and the jobs for latest values are not measured, and count as their floor. So the budget bounds what is admitted, and is no proof about the heap: a use that is
above its shrunken limit gives memory back only as its work ends.

[The earlier entry](memory-budget.md) rejected reserving a declared length, since five bytes would claim 16 MiB. That still holds, and so a turn to be read begins after 2 KiB and lasts only while bytes come.

## What each part gave

The simulated figures are of `OneBudgetTest` and `KafkaNeighboursTest`, with only that part switched off.

| Part | Without it | With it |
| --- | --- | --- |
| Plain Kafka writes for a silent shard are parked | A healthy shard's write waited 2.1 s beside 40 stuck producers of one table, and 2.65 s beside those of 40 tables | Under 1 s |
| A leader takes only its part of the free room for groups, until the others have heard | 237% of the room | At most 101% |
| Small requests join an intake's full round | A light batch was saved after all 16 of a flood | Before half of them |
| HTTP writes queue | Some clients were refused every time | 20 real clients each had 3 or 4 requests saved in 25 s |
| A merger without room has 2 KiB of credit, not 64 | 1,500 slow readers took more than a heap of 64 MiB | Under half of it, and each gets pages |

The mixed flood ran six times, on a machine with two busy threads for each core. In five, all nodes stayed up, and the most that one counted was 149 to 172 MiB, against a budget of 170.
The light writer lost nothing, and waited 0.12 to 0.35 s in the median and up to 8 s. Some flooding clients were evicted.

**In one run a node ran out of memory,** just after it had begun to fetch a checkpoint, and one had counted 246 MiB. Three runs that logged each use did not repeat it. The log is the suspect,
since it is only reported, and each replica may have eight times its checkpoint before any counts as overdue. In a run that survived, one heap held 217 MB after a full collection, 180 of them in byte arrays,
so much is also uncounted. The changes of windows that wait for the disk, and the caches of history and of Kafka, are not measured.

## Stuck work

Taking a stuck write's memory back means ending its connection, and a plain producer then sends again what was partly saved. So nothing that has started is ended.
Work that is a second old moves to a room of its own, and once that fills, further writes for silent shards are parked before they start, where evicting them loses nothing.
That is not true with `acks=0`, so those are parked only once more is taken than one table can hold.

## Mistakes

- An HTTP write first reserved by its body, and then grew without asking. Forty bodies of 30 KB that swell to 20 MB each ended the node. A write that outgrows its reservation now drops
  what it has parsed, and queues again for the true size.
- A margin of one group for each other leader made the room for groups exact, but took two groups off the documented capacity. It may be passed by that much instead.
- Each ring filled its share while there were still few, so a hundred that opened between two sweeps held four times their room. They are now trimmed as soon as they pass it.
- Work of over half the room ran one at a time. In a shrunken room that put every Kafka batch behind the largest HTTP bodies, and no producer finished. Now only work of over the whole room does.
- The old test of the light producer could never have passed. It polled every 50 ms, by when half of the flood was saved. I first blamed the order of arrival.
- The check that all reserved memory comes back failed in its first seed, and not by a leak. A plain Kafka batch hung for good if one of its shards had moved and another answered later.
