# A replica without its history counted as a sound copy

**Found by** a tester.

**How it showed.** Each of three nodes in turn lost its `history.*` files while it was stopped. Within 3 s of each start the
cluster was healthy, the node ready, and the next node safe to stop. In the end 1,277 of 15,840 acknowledged changes could be read.

**Cause.** Trust looks only at the log. Start-up had found the gaps, but only the doctor and a metric used them. A missing kept
segment (`blocks.*`) was not found at all until a read or the scrub came to it.

**Fix.** `History.isWhole` is false until the checks at start-up are done, and while any damage waits for repair. Such a replica
makes its shard short of a copy, its node not ready, and does not count for `safe-to-stop`. Start-up also reads one window of each
file that points into a kept segment which is not on the disk.

**Cost.** A restarted node is ready only after it has read its files' trailers, and one window of each file whose kept segments
were copied home. If every replica has lost the same window, none of their nodes is ready until retention trims it; they still serve.
An only copy stays ready, since it has no repair to wait for. The nodes' reports have one more field.

**Test.** `MissingHistoryTest`, for both kinds of file.
