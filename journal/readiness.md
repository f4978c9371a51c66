# Readiness, against polling and scanning

**The problem.** A stream is some partitions of a few shards, and most partitions are idle. Sixty teams that each check
40,000 partitions once a second make 2.4 million empty reads a second. A reader has to find the few with news, both live
and far behind.

**The options.** All three were built and run on the same traffic: one Tidewell shard, with 31 changes in each 20 ms
entry. The code is in [experiments/readiness](../experiments/readiness). The machine was a 32-core AMD EPYC virtual
machine at a load of about 25 from other work, and the same figure moved by up to 2 times between runs.

- *Readiness*: partitions in order of their last change, and directories and summaries on disk.
- *Polling*: a log for each partition, and each reader looks at all of its own. In memory that is one comparison in an
  array, with no message. On disk it is a file for each partition.
- *Scan*: one log for the shard, which each reader filters.

## Live

Microseconds to append one entry and serve all readers; medians of nine rounds.

| Partitions (busy) | Readers | Readiness | Polling | Scan |
| --- | --- | --- | --- | --- |
| 417 (17) | 1 of everything | 6.0 | 4.9 | 4.2 |
| 417 (17) | 1 of a quiet table | 4.2 | 3.1 | 3.6 |
| 417 (17) | 50, a fiftieth each | 7.4 | 4.6 | 8.3 |
| 417 (17) | 400, a 400th each | 8.2 | 6.2 | 36.6 |
| 4,170 (17) | 1 of everything | 4.8 | 9.0 | 3.5 |
| 4,170 (17) | 400, a 400th each | 6.8 | 10.2 | 31.2 |
| 41,700 (17) | 1 of everything | 4.5 | 60.6 | 2.8 |
| 41,700 (17) | 400, a 400th each | 7.1 | 57.8 | 28.5 |
| 417 (417) | 1 of everything | 6.6 | 5.5 | 3.9 |
| 417 (417) | 400, a 400th each | 47.1 | 9.2 | 89.0 |

Readiness does not win at Tidewell's own shape: 417 comparisons in an array cost less than keeping a list in order. The
cost in the 2.4 million reads is that of teams and messages, and sharing one merger removes it whatever happens inside the
shard. What readiness adds is a cost that grows neither with idle partitions, as polling's does, nor with readers, as the
scan's does.

It loses clearly in the last row. A reader that slept for many entries walks past every partition that changed
meanwhile. Starting its read at the entry that woke it brings 47.1 down to 17.7, and changes little in the rows with
17 busy partitions. At 50 entries a second, 47 microseconds is 0.2% of a core.

## Catching up

256 MiB of changes from one shard, read by one reader; medians. Readiness reads 64 KB at a time through a worker thread.
The others read everything in one call, and polling sorts the whole history in memory, which a server could not do.

| Reader | Way | Bytes read | Warm, ms | Out of the page cache, ms |
| --- | --- | --- | --- | --- |
| Quiet table, 140 changes | Readiness | 92,705 | 5.2 | 25.7 |
| | Polling | 29,984 | 0.6 | 3.7 |
| | Scan | 133,118,931 | 167.9 | 227.8 |
| A tenth of the partitions | Readiness | 13,209,643 | 104.1 | 222.8 |
| | Polling | 13,290,731 | 29.7 | 43.8 |
| | Scan | 133,118,931 | 161.7 | 471.4 |
| Everything, 1.2 million changes | Readiness | 133,438,800 | 726.9 | 785.6 |
| | Polling | 135,753,684 | 262.8 | 544.5 |
| | Scan | 133,118,931 | 160.4 | 177.2 |

| Way | Writing 1 MiB durably, ms | Files |
| --- | --- | --- |
| Readiness | 8.7, with the appends in memory | One for each 64 MiB |
| Polling | 20.4, one fsync for each busy partition | One for each partition, and more for retention |
| Scan | 4.8 | One |

**The choice.** Readiness stays. The scan makes a sparse reader read 1,400 times the bytes, in every hour of history. A
file for each partition reads best, but costs a file for each idle partition and an fsync for each busy one. Readiness is
4.5 times slower than the scan when a reader wants everything, and still gives that reader 1.7 million changes a second
from one shard.

## A table of a million partitions

Three nodes on five shared cores held 3 million changes in a table of 1,000 partitions, and then the same in one of 1,000,000,
which is 83,000 a shard. These are the seconds that `braid tail --from earliest --until-now` took, in two to five runs; three runs of each
step had the wide table alone.

| Step | The wide table | The narrow table |
| --- | --- | --- |
| A file's summary is cached, if it fits | 1.15 million changes in the 60 s allowed | not run |
| A reader keeps only its own way through the file | 12.3 to 13.9 | 38.1 and 38.4 |
| The test for "memory has it all" starts at the reader's own tables | 13.0 to 14.6 | 9.5 and 11.0 |

The narrow table was slow because each of its reads first walked past every partition of the wide one. A seal also no longer lists
all partitions as objects, but writing showed no gain from that: 17.2 and 18.4 s before, 16.0 and 20.1 s after. The wide table takes
about six times the nodes' CPU of the narrow one to write. About half of it is the garbage collector's, probably because the readiness
set relinks old objects. Links by array index were not tried.

## What went wrong on the way

- **Read-ahead thrashed.** Any read of a whole shard expands a whole window, so the surplus is cached, and each reader was
  meant to keep the cache's size divided by its entries. With 40 readers, each byte was still read 10.6 times: an evicted
  reader stopped counting, so the shares never shrank. Evicted keys now count for a while. With 96 shards on one node,
  each byte is read 5 times, where a cache that always missed would read it 16 times. Smaller windows would lower that,
  at the price of more directories and checkpoints; that was not tried.
- **A live reader could reach the disk.** Memory first answered only positions after the last run that it had dropped. The
  reader of a quiet partition is always older than that. Each run now records the stamp of its predecessor, which makes
  the test exact for each partition.
- **Dropping runs was quadratic.** Each durable window copied the rest of the buffer. A test with 2,000 waiting windows
  took 15 s; its whole class now takes under 2 s.
