# Short-lived writers of tiny changes ended all nodes

**Found by** a tester, who saw that the rows of a flood were not counted, and a run of that flood with writers that come and go.

**How it showed.** Sixteen clients at a time each wrote 100,000 changes of a few bytes into 40,000 partitions, and closed. After 190 of them all three nodes of
256 MB had ended with `OutOfMemoryError`. One heap had 105 MB of receipts and 56 MB of rows. With 400,000 partitions, 16 lasting writers kept 230 MB alive, and caused elections.

**Cause.** A shard keeps a million sequence numbers for writers that may retry, also if they are gone. Each took 16 bytes, and 8 more for each checkpoint that waited for the disk.
A window ended by its bytes alone, and any number of windows could wait for a follower's disk. Nothing of this depended on the heap.

**Fix.** Receipts are varints with little spare room, also on their way to a checkpoint. Each replica has a room, its share of a sixteenth of the heap. A window ends when its rows fill it,
and receipts are then stripped down to it. The leader writes its room into each block, so all replicas decide alike, and older logs replay as they ran. A replica whose
windows wait for the disk pauses applying, for 5 s at a time, once the node has an eighth of its heap in their rows. That pushes back on writers as any backlog does.

The first flood now ran to 388 writers, with at most 120 MB alive after a full collection. The second had no full collection and no election.

A tester then found that the small receipts of 2,200 finished HTTP writers, which are never stripped, filled the room, and that library writers got `WRITER_FORGOTTEN` at a kill.
Only receipts that may be stripped now count.

**Cost.** A block has one more field, of 2 or 3 bytes. Floods of tiny changes make smaller windows. With 12 shards on 256 MB, a shard keeps 1.2 MB of
receipts, which is 400,000 to a million numbers; with 1 GB it keeps the million up to about 20 replicas a node. Beyond that a wide batch's retry is answered from history (HTTP)
or with `WRITER_FORGOTTEN` (the library), as it was beyond a million.

**What is left.** Receipts of up to 100 numbers are never stripped, so 10,000 such writers can take about 4 MB a shard. Behind a disk that hangs for history files but not for the journal, a replica can still apply a window every 5 s. That was not tried.
A disk that stays [hung](hung-disk-filled-the-heap.md) or [full](full-disk-filled-the-heap.md) was dealt with later.

**Test.** `TinyChangesTest`, and `ProducerStatesTest.receiptsKeepToTheRoomThatTheLogGivesThem`.
