# An independent record of the release 0.7.0

An independent test repeated [the earlier record](independent-record.md) on the frozen commit bf019341. It recorded what clients of the library, HTTP and
Kafka (Java and librdkafka) sent and got on real nodes, each in its own network namespace, and checked the record.

**No run showed a silent skip, a repeat, a reordering or an unannounced loss. One probe found a bug:** [a new size limit hides nearly all history](#a-new-size-limit-hides-nearly-everything).
Eight of the nine finished runs have a broken verdict of their own, and all eight missed the one second. The machine had a load of 130 to 200, and up to six of these clusters
shared 18 cores with CI. **So this record does not confirm the promises of time.**

## The promises, and their checks

| Promise | Check |
| --- | --- |
| An acknowledged write is saved once, in one stream, in its key's order, also a retry | Every answer and every read must fit one history. |
| A pinned table keeps its producer's partition, order and offset | Acknowledgements against all consumers |
| A named writer saves each change once, keeps its checkpoint and fences earlier epochs | Three writers copy a source. Two crash or are replaced at random. |
| Cursors and offsets resume exactly; `earliest`, `latest`, until-now and times mean what they say | Thousands of short reads, through random nodes, while feeds are reshaped |
| `earliest` says what it lacks, and a trimmed cursor gets an error | Readers by library, pages and lines begin, rest for up to 40 s, and go on. They are owed all that follows their notice. |
| Kafka's `young` refuses after a trim by size, and `kept` has no hole | Consumers of two feeds over one flooded table |
| A table's limit takes nothing from another | The small tables beside the flood must stay whole. |
| Kafka offsets are dense and stay, but for a jump after a loss | Every offset that any consumer saw |
| Groups lose nothing, and two workers never share an epoch | Groups of all three frontends |
| No reader or writer passes a loss unawares | Each cursor, offset and writer that touched a lost change |
| Readable in 1 s when healthy, and in 3 s through one fault for the library | Timed followers |
| A refusal is retryable, the cluster heals, and an idle partition is never read | Every error, status, and the nodes' own count |
| Two releases run side by side, and go back until `cluster upgrade` | Forward, back and forward again, with kills |

The checkers caught all 33 planted errors: 13 in the main record, 10 in Kafka's, 5 for named writers and 5 for trims. The new checker of trims at first missed one,
a Kafka record with the same stamp as its reader's first. It was mended before the runs below.

## The runs on bf019341

Settings were the defaults, but for `cluster.moves` and the limits where named. Nodes had small heaps and only the first compiler. "Acknowledged" counts the main record.

| Run | Nodes | Acknowledged | Main verdict | Kafka | Named writers | Trims |
| --- | --- | --- | --- | --- | --- | --- |
| 14 single faults | 6 | 85,462 | held; the library waited 1.24 s at most | | | |
| Storm | 6 | 22,087 | broken: one second | held | held | |
| Old and empty disks | 6 | 39,102 | broken: one second | held | held | |
| Two forced recoveries | 6 | 49,713 | broken: one second, W1-answer | broken: A3 | held | |
| A restore, with a table under 100 MB and one under 15 s | 3 | 17,431 | broken: one second, heals, K14 | held | held | held |
| Upgrade, back, upgrade, storm | 3 | 88,405 | broken: one second | broken: A3 | held | |
| 6 moves, splits and merges, with kills | 3 | 22,917 | broken: one second | held | held | |
| 11 idempotent producers of hashed tables, dense kills and pauses | 3 | 143,627 | broken: one second | broken: K10 | | |
| 9 such producers, five kills and five pauses in turn | 3 | 128,483 | broken: nine checks | held | | |
| Two restores under limits | 3 | | **no verdict** | | | |

The last was stopped by hand in its second restore, since it could not end before the machine was needed. Its nodes got a third of a core each, and took that for pauses.

Five rehearsals ran on 799141b7, at a load of 50 to 115. Three held in every check: 3 moves, 17 moves, and a restore under limits. Two broke only the one second,
in the cluster's first seconds: another restore under limits, and a storm under the cluster's `retention.size`.

## What was new

- **Idempotent Kafka writes to hashed tables** were saved once and in order in both runs of their own, and in all others.
- **Named writers across moves** lost and repeated nothing, and none got `WRITER_FORGOTTEN` without a loss. `docs/scaling.md` still says that they do.
- **Readers from `earliest` across a restore.** Of 20 that began after the backup, 12 read on after the restore and 4 got an error. In a rehearsal those were 106, 20 and 75. None skipped.
- **The cut.** With a limit that was set before a flood, `earliest` gave 83 to 127% of it. While the flood lasted, 36 to 48% of the trimmed starts had kept changes among removed ones, always with a notice
  that covered them. The beginning was one stamp within about 30 s of the flood's end. One to five Kafka starts in a run lay over 1.5 s behind that of a later reader. That was counted and not traced.

### A new size limit hides nearly everything

Start three nodes with defaults, and write 150 MB evenly to a table of 240 partitions. Then run `braid cluster set --retention-size 120MB`, with and without `--force`.

| | The preview removes | `earliest` then gives |
| --- | --- | --- |
| 0.6.1 | 25 MiB | 111 MB |
| bf019341, twice | 25 MiB | **0.61 and 0.39 MB**, with its notice |
| bf019341, 300 MB with 90% in one key, under 250 MB | 46 MiB | 172 MB, with its notice |

Each shard has one file, so the first file that goes cuts the table at its newest change. [The design](lifetimes.md#one-stamp-in-all-shards) names that price, but the preview does not count it.
Lifting the limit does not undo the cut. Of 48 sampled partitions 36 were still whole, and could be read one by one from a time. A start of the whole feed by time got `CURSOR_EXPIRED`.

## The broken verdicts

- **One second.** All eight missed it in the cluster's first half minute or so. That was mostly the Kafka consumer, with 5 to 17 s, and other followers took up to 11 s. Its figures of 48 and 92 s run into the storms that followed.
  Four runs also missed it at their end, by up to 2.3 s. The same clients waited 0.34 s at most in two rehearsals at a load of about 70. There was no control on the frozen commit, so starvation is likely and not proven.
- **The nine checks** have two causes. Four producers with batches of 600 bytes had built up a backlog, and were still draining it when the final read was made at 265 s. Three had 5,254 records left when the run ended.
  That gave `stuck`, `F3-unanswered`, `F3-catches-up` and three `G10-group-misses`. It also gave the one `B1-lost`, a record that was acknowledged at 316 s and that `braid node salvage` finds on the disk.
  The other two are the one second and **the three seconds, with library waits of up to 9.1 s**. The run was overloaded before its first fault, with 2.2 s. Idempotent producers nearly stood still for much of its first two minutes, and why is not traced.
- **W1-answer.** A write was retried as its leader was cut off. The acknowledgement came from the history that was then destroyed, and the survivor kept the first try. It is saved once, with the acknowledged sequence number and a stamp that is 0.24 s earlier.
- **A3.** Five records of a Java producer with a delivery timeout of 3 s failed with `InvalidProducerEpochException`, as the Kafka manual says. The checker allows only librdkafka's name for that error.
- **K10.** A new group had no partitions after 45 s, of which the cluster served writes in about 9.
- **K14.** Four records that were stamped 0.6 to 1.2 s before the backup were kept, and got offsets beyond the jump. Three of them were acknowledged before it. The checker allows 1 s.
  A consumer had read them at the old offsets after the backup, and no old offset named another record. So "offsets never change" does not hold for a backup's last second, and the manual says that only of pinned tables after a recovery.
- **heals.** `braid group resume` refused one Kafka group, since it had an active member that the script does not stop. All five groups caught up in the end.

## Not covered

- Erasure, snapshots, sources, compacted topics, full disks, wrong clocks, power cuts and a secured cluster.
- The cluster's size limit under faults, on the frozen commit. Only a rehearsal had it.
- Moves together with a recovery or a restore, and moves that the load causes.
- An upgrade from 0.6.1. The rolling upgrade went to a made-up next release.
