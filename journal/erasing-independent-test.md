# An independent test of erasing

[Erasing a key](erasing-a-key.md) was to be released on the day it was written. An independent test read its code, and then tried it on real nodes.
It found no value left behind, no wrong answer and no erasure that never finished. It found one cost that grew with the number of erasures, and one that the manual left out.

## Method

Three nodes shared three cores of a machine with a load above 100, so all times are rough, and each case ran once. Each key's values and headers carried a random mark.
A program recorded every acknowledged write with its position. As soon as an erasure was called finished, it searched all the nodes' folders for the mark, in the bytes and in every zstd frame,
and read the table anew through the library, HTTP and Kafka's Java consumer, and as a snapshot. The same reads and search just before the erasure warmed the caches, and had to find the mark.

## What held

| Case | Result |
| --- | --- |
| 200 writes a second on uneven keys | Finished in 7 s. |
| The same with a node killed, paused, emptied or told that its disk is full | Finished in 15, 16, 10 and 25 s, faults included. |
| Live readers of all three kinds, and an HTTP cursor in mid-history, through those five | Each got all 19,595 changes once and in order. Only the 1,145 erased ones differed in the end. |
| A bit flipped in one node's rewritten files | 10 history files and 13 files of latest values were repaired, and no value came back. Before that, no node saw damage. |
| A compacted, a pinned and a hashed topic, with an idempotent producer | Tombstones at the same offsets. The producer went on. |
| A folder of 0.6.1 with 40,000 changes | Finished in 5 and 7 s, and no other change differed. |
| A forced recovery from one node in its midst | It was called interrupted. Repeated, it waited for the other two, and then left nothing. |
| A disk that is really full (tmpfs) | It said so, and finished once there was room. |
| 2,300 erasures, 100 at a time | Asking took 37 s, as they waited at the limit of 1,000. The last 2,000 were remembered. |
| 40,000 notes in a shard, and an emptied node (simulated) | The next erasure finished. 50,000 got `TOO_LARGE`. This is no test in CI: it took minutes, apparently in making the simulated journal's small files. |
| An empty key, bad Base64, an unknown table, bad JSON, a token without the table's admin right | Clear refusals. |
| 150 seeds from 90000000, and 90 with moves from 91000000, with `-Dbraid.erasures=true` | 239 passed. 91000082 fails in `RivalWriters`, with or without erasures: a named writer gets `WRITER_FORGOTTEN` though nothing was lost. |

The checks can fail. Told that a key was erased that was not, the program made 193 complaints. With the purge of the journal left out of `NodeCleaner`, one of three seeds (90000001) failed with "a file has its value".

No test failed when a node kept its readers' pages. One in `ErasingAmidChangesTest` now does; it needs a slow reader, or no page stays. The drops of Kafka's cache and of HTTP's kept readers still have no such test.

The simulated operator removes a destroyed node only in `ErasedPeople.verify`, after the cluster has healed and the main workload has been checked. Runs without erasures never get there.

## Times

One writer sent about 450 changes a second, and one reader of the whole table timed them, for 10 s before the erasure and until it had finished.

| Table | Finished in | p99 before | p99 meanwhile |
| --- | --- | --- | --- |
| Nearly empty | 5.8 s | 23 ms | 58 ms |
| 1.5 GB, of which 1.2 GB in kept segments | 11.3 s | 20 ms | 91 ms |

Only 128 MB of the large table's files were rewritten for the key. Most of the time went while the nodes cleared their journals, which copies all kept segments home, whichever tables they are of.
On a busy node that can be a whole retention's worth. The manual's promise of a minute left that out, and now names it.

## What was mended

Each note made every replica decode and index all of its shard's notes again, on the event loop. That took 3 ms with 1,000 notes, 13 ms with 10,000 and 44 ms with 40,000 (the best of 20).
A crowd of 1,000 erasures near the limit would so have cost most of a minute of each replica's loop. The list is now sorted, and a note is inserted into a copy of it, which took 0.1, 3 and 0.6 ms in one noisy run (the old way took 3, 27 and 68 ms in it).
Removing notes still reads all again, at most once a second.

## A wrong guess

An erasure accepts a key of over 16 KiB, which looked like a missing check. But Kafka's records may have longer keys, so the check would have made those impossible to erase. A test now erases one.
