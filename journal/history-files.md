# History files: what the checkpoint holds, how they are copied, and when they are old

These were decided by argument and by failing tests. The alternatives were not built, so they have no timings.

## The checkpoint holds each partition's last position, and no list of files

Applying an entry needs each partition's sequence number at once. It could be rebuilt from the open file's header and
directories, which would make the checkpoint a few bytes. But then one flipped bit in that file stops the replica until
another can repair it. With the positions in the checkpoint, a node whose history files are all gone still starts and
applies entries. The price is about 10 bytes a written partition in each checkpoint: 3.3 KB for a Tidewell shard,
and a limit of 500,000 partitions a shard. [Idle costs](idle-costs.md) is about how often that is paid.

A week of Tidewell is some 3,700 files a shard, too many to list after each window. So a file is named by the last stamp
of the one before, and a trim is one stamp. Opening takes 0.1 ms with 500 files and 0.3 ms with 5,000. Listing the folder
does grow: the first history read is answered after 3 ms and 14 ms.

## Copies go by window, in place

The first plan was to ship whole files to a temporary name. That copies up to 64 MiB for a replica that lacks one window,
needs spare room, and cannot help when each replica has a different bad window in the same file. Windows mention no
offsets, so they can be checked and replaced one at a time, and LZ4 need not give the same bytes on every machine.

Tests found two holes in this:

- Shards share stamps, because leaders stamp on a common tick. With one shard's file under another's name, repair replaced
  the header, took the foreign windows for sound, and reads skipped 208 changes. The fuzzer of stored files found it. A
  directory now names its shard.
- A copy that its sender's trim interrupted left half a file, which no list knew until the next restart. A file is now
  listed before its first byte is written.

## Age is measured without stamps

The plain rule is that a file is old when a majority of clocks are `retention` past its last stamp. One wrong clock
defeats it. A slow leader writes stamps that every right clock calls old at once; a fast one leaves stamps that none
calls old for a year. So each replica writes its own clock into a file's trailer, and compares only with that. A copied
file cannot take the sender's time, or one slow clock would become two votes ([erasure](erasure.md) says what it takes). With the plain rule put back, three of
`RetentionTest`'s tests fail; with one vote in place of a majority, two do.

The size limit takes from the largest shard, not the oldest file, for the same reason: "oldest" across shards needs a
clock.

## A head start for `earliest`

A cluster at its retention trims some shard every few seconds. So a new group, a late worker or a slow first poll that started at
`earliest` was soon told that its cursor had expired.

| Option | Why it lost or won |
| --- | --- |
| Move an expired reader on to the new start | It would skip changes in silence. |
| Keep history for as long as a reader needs it | One stopped reader would fill the disks. |
| Only the leader's promise of five seconds, [as for Kafka](kafka-offsets.md#through-a-trim) | Too short for a group whose workers start one by one. |
| **That promise, and a grace** | `earliest` passes over files that are past retention, and they stay a hundredth longer: 14 minutes by default, for 1% more disk. |

## A full disk deletes before the checkpoint

Trimmed files normally go once a checkpoint records the trim. That checkpoint waits for a seal, and on a full disk the
seal waits for the room that the trim would give. So a full disk deletes at once, and seals of files that are already
trimmed are passed over. After a crash in between, the files seem to be missing, and reads of them are refused until the
log has replayed the trim.
