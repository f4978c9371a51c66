# Rows kept growing behind a disk that stayed full

**Found by** a review of what [an earlier fix](hung-disk-filled-the-heap.md) had left.

**How it showed.** One of three disks was filled under 120,000 tiny changes a second, with 48 shards, 100,000 partitions and heaps of 256 MB. That node's live heap grew to 191 MB,
beside 95 MB on a sound node. It then stayed there, since a full follower takes only so much log. It did not end in any run, with 12, 48 or 96 shards.

**Cause.** The replica applied one more window of that log every 5 s, in case a trim was in it. The rows of tiny changes are many times as large as their entries.

**Fix.** The pause goes on while the disk is full and the others have left the follower behind. It then has no readers, and its leader tells it of trims.
The same run stayed at 153 MB, and the node caught up once it had room.

**Left.** These runs also showed [a bug that needs no full disk](wide-flood-ends-small-heaps.md).

**Test.** `HungDiskTest.soDoesOneWhoseDiskStaysFull`, which fails without the fix.
