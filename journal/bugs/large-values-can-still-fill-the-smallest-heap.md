# Large values can still fill the smallest heap (open)

**Found by** the CI.

**How it showed.** `AllLimitsTest` lost a node to `OutOfMemoryError` while three clients read values of 8 MiB. It passed in the two full runs before, and in 16 copies that ran side by side to catch a dump. There is none.

**Cause.** In the collector's logs of ten of those, the fullest node had 212 MB left after a full collection: 24 regions of small objects, and 29 of large arrays. A value of 8 MiB takes three regions of 4 MB in a row, which Java 17's G1 never moves. So about nine copies, of some 75 MB, took 116, and the next needs a gap of 12. That the failed node met the same is inferred.

**Fix.** None yet. To try: a collector that moves large arrays, for heaps under 512 MB, which would also save that third; or one turn for all of a node's readers of such values.

**Cost.** None.

**Test.** `AllLimitsTest`, in about one run of twenty. It cannot be marked as expected to fail.
