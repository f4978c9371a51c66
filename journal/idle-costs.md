# The cost of idle partitions and groups

An idle partition should cost nothing, but each 1 MiB window rewrote every partition's last position, and was followed by
a checkpoint of all positions and all groups. No test noticed, since the cost tests counted messages, files and reads.

## Options

| Option | Why not, or why |
| --- | --- |
| Checkpoints that hold only what changed | Flat by construction. But it is a new stored record and a second way to send a checkpoint, and each release of the journal would still copy the whole state. Not built. |
| A checkpoint only when a file ends | Up to 64 MiB of log in memory for every replica, also the smallest. Not built. |
| A checkpoint once the log is some times its size | Chosen. No format changes, and small shards behave as before. Measured with 4 and with 8. |

A window now adds a layer with its own partitions' positions. The layers are merged on a worker, when a checkpoint or a
file's header needs them.

## Figures

`experiments/idle-costs/run`: three real nodes, three shards, two million writes of 200 bytes. Each cell has the bytes
that a node wrote to disk and its CPU time in microseconds, for one write. One run each, on a busy 32-core machine, so
differences under 5% in bytes and 20% in time are noise.

| Idle, for each shard | Tidewell times | 8cb17c9 | Factor 4 | Factor 8 (chosen) |
| --- | --- | --- | --- | --- |
| 417 partitions, 5 groups | 1, on 96 shards | 547, 3.2 | 537, 2.9 | 537, 2.8 |
| 4,170 partitions | 10 | 552, 3.2 | 547, 2.8 | 544, 2.9 |
| 41,700 partitions | 100 | 584, 3.3 | 555, 3.3 | 563, 3.2 |
| 3,333 partitions | 1, on 12 shards | 529, 2.8 | 556, 3.2 | 529, 3.3 |
| 33,333 partitions | 10 | 554, 3.2 | 532, 3.5 | 530, 3.3 |
| 333,333 partitions | 100 | 747, 5.3 | 580, 4.6 | 529, 3.2 |
| 50 groups | 10 | 541, 2.7 | 531, 3.1 | 521, 2.5 |
| 500 groups | 100 | 607, 2.2 | 537, 2.8 | 541, 2.2 |

With 333,333 partitions a shard the journal took 32 MiB before, 56 MiB with 4, and 80 MiB with 8. Only 8 kept the largest
case within the noise. The idle partitions here are written in one burst, so their positions encode in fewer bytes than
those of a cluster that grew slowly. Waits were not measured: the machine was too busy.

## What followed from it

- Entries now live longer in the journal, which would have copied them forward at each release. So the journal's length
  follows the checkpoints' size too.
- Recovery held every segment in memory at once. With a longer journal it reads them twice instead.
- One checkpoint still takes time in proportion to the partitions, off the loop; only its share of the work is bounded.
  A file's header lists all partitions as well. Removing either needs another stored format.

## Counting what readiness examines

Empty reads were counted after the filter, so a search that scanned every partition passed every test. Now each look is
counted where it is made. Five changes were tried, and each failed `PlainTwinTest` and the simulation: both searches of the
readiness set scanning to its end, a summary that names every window, expanding every block, and a directory that ignores
the reader's position.
