# Idle partitions off the heap

## The problem

A partition that was ever written kept 90 bytes of each replica's heap, and up to 10 bytes in every checkpoint and every file's header.
Three nodes of 0.5.0 with 256 MB all died after 1.97 million writes to a table of 4 million partitions, and one again at the next start.
A move between shards passed over all of them while writers waited.

Four questions need a partition's end long after its last change: its next sequence number, whether a reader's partitions have news, whether a
cursor has expired, and how many changes a range has had. The last two are asked as of the start of any retained file.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Arrays outside the heap, 16 bytes a partition | It moves the limit and keeps it. Checkpoints, headers, starts and moves would still grow with the partitions. |
| One file that is changed in place | One read for a look-up. But it knows only the present, and a crash tears it. |
| Files by range, of which each flush rewrites the fullest | With random writes to 10 million partitions, it rewrites hundreds of ends for each that has changed. |
| The leader looks ends up, and logs them | Followers would never wait for a disk. But the leader must then know what every replica still has in memory when the entry is applied. |
| RocksDB | Its threads and files are out of the simulation's reach, and it has no sums over ranges. |
| Immutable sorted layers, whose branches carry the latest stamp and the sum of changes | All four questions pass over whole subtrees, and old versions share the large layers. |

## What follows from that

- **The log decides flushes, and each replica its merges.** A merge inside a seal would have been a pause that grows with the partitions. So a version has
  a name that any stack of layers can reach: a stamp, and a weighted sum of the sequence numbers. The sum also checks each merge.
- **A checkpoint carries the layers that are not saved yet.** Otherwise a full disk would block the checkpoint that frees it.
- **A shard of few partitions has no index,** and its files are as before.
- **Old logs never flush.** Replicas had applied them to different points, and would have written different headers. A large old checkpoint gets a layer of the
  replica's own until the log's first flush.
- **A move sends the idle ends ahead,** through the successor's log. Sharing the files would copy nothing on the same nodes, but a successor could then not
  apply its own log without its predecessor. So a move still copies each end once, in the background.
- **Damage can now hold up a replica,** which it could not while checkpoints had everything. It copies the layers, or rebuilds them from the windows' directories. If the others have
  trimmed past its place, it goes on from their checkpoint and keeps its log.

## Figures

Three nodes of 256 MB with 26 shards each ran `workloads/speed/idle-partitions.json`: ten million partitions, and 15,101,848 checked deliveries. A killed node was back after 2.8 s.
The index took 97 MB of a disk, with the versions of 52 files. That machine was starved, so its waits say nothing.

The index by itself, on Tidewell with three nodes and one shard, in alternating runs of 10 s on 32 otherwise idle cores:

| | Wait p99, ms | Server cores |
| --- | --- | --- |
| Never flushing | 13.0, 13.1, 17.0 | 4.44, 4.38, 4.51 |
| With the index | 12.2, 13.4, 10.9 | 4.15, 4.92, 4.50 |

The host took cores away in the runs with 17.0 ms and 4.92 cores. **A miss:** at four times the idle workload's rate, which is 200,000 first writes a second beside 80,000 others,
nodes of 256 MB fell 37 s behind. They lost nothing, and a killed one was back after 1 s. Half of the look-up workers' time then went into giving way to other threads, as background work does. They no longer do.
That rate was not run again. At the usual rate, with default settings on a busy machine, a node then held 32 MB of heap with all ten million written, and restarted in 0.7 s. The p99 of the
usual second was 45 ms, and of the worst 4.2 s. So no run on a quiet machine has yet shown that no pause grows with the partitions.

The cluster that 0.5.0 had ended starts with the same heap. It held 146 to 168 MB after replaying its old log, and 68 to 71 MB after the next flushes. All
2,296,091 changes had dense sequence numbers. A folder that 0.5.0 wrote with a heap of 900 MB did not start with 256 MB, but that was tried only before the last item below was fixed.

## What went wrong

- A table's range of written partitions also served as the range of evicted ones. One run of a piece widened it after the check, and the next run then lacked its look-up.
- A trim dropped a carried layer before the folder was listed, though a file above it built on it. 400 seeds of `PlainTwinTest` had passed, and a change of timing showed it.
- I took `Command.Append` for a form of old logs only. A shard that starts cold still writes it, and a node ended for want of the look-up.
- A file's summary was gathered in a `TreeMap`, at 88 bytes a partition. It is arrays now, and a file ends after 200,000 partitions.
- One worker did a shard's look-ups, and memory kept at most 65,536 ends. With one shard on a starved machine, 50,000 look-ups a second kept that worker busy for half of the time,
  mostly in `pread`, and waits reached 12 s. Look-ups now spread over up to eight workers, and memory keeps as many ends as fit in the room.
- Old checkpoints got their own layer from 512 KiB on. Ends that were written in one burst take 4 bytes each, so the dead cluster stayed below that and died again.

## Not done

- A look-up starts when its entry is committed. Starting it when the entry is logged would hide it behind the sync.
- `retention.size` does not count the index.
- Replicas whose layers are all damaged, in different pages, do not mend each other page by page, as they do for history.
