# Readers of large values ended nodes

Found by an independent test. A named writer saved a few dozen values of 8 MB on nodes of 256 MB. One HTTP reader, or one stock Kafka consumer,
then ended the node that it asked with `OutOfMemoryError`, and after that the next.

**Cause.** Several holders counted in units of 1 MiB, or afterwards. Heap dumps showed each idle shard's last window (106 to 122 MB), buffers that kept
the size of the largest page or change (22 and 15 MB), Kafka's fillers (38 MB) and prefetched segments (22 MB). The new test found one more: a small
piece that was read from a file together with a large one kept the whole array (74 MB).

**Fix.** A piece or page above 2 MiB is *outsize*, and counts at its real size; see [the design](../outsize-pages.md). Frontends take turns at one room
for such pages, HTTP writes them in slices, Kafka copies a value once, history reads them alone, and a shard lets go of such a last window.

**Cost.** Such values are slower on small heaps: a Kafka consumer got 4 or 5 a second on 256 MB and four shared cores. A Kafka batch above 2 MiB is not compressed.
An HTTP page ends with such a change, and may come in chunks, which are broken off if the reader stalls. Ordinary pages take the same steps as before,
and Kafka copies their values once less.

**Test.** `OutsizeValuesTest` has readers of pages, lines, gzip, workers, Kafka, searches by time, snapshots and an erasure.
