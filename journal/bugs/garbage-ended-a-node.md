# A node ran out of memory while its heap was garbage

**Found by** CI.

**How it showed.** A node of `AllLimitsTest` ended with "Retried waiting for GCLocker too often". A program with a node's options, four threads that compress and under a third of its heap alive ended so within a second, four times of four.

**Cause.** Before Java 22 nothing is collected while any thread is inside zstd, LZ4 or zlib. A thread that needs a full collection waits for those, and after its third wait gets `OutOfMemoryError` without one. That can end a node of any size, and is a likely cause of this test's earlier failures.

**Fix.** Nodes on those versions wait 10,000 times. Java 25 refuses the option, so `ThisJava` gives it to the start script and to local clusters.

**Cost.** None that was measured. A heap that is really full still ends the node at once.

**Test.** `CollectingTest`, and one case of `PackagingIT`.
