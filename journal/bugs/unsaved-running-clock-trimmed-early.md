# Two starts without a saved running clock trimmed fresh changes

**Found by** seed 5600190 of random runs with clock faults in every run. A reader from `earliest` skipped a change that was seconds old, under a retention of a day. The code was the same in 0.6.1.

**Trace.** All nodes lost power before they had first saved their running clock, and the wall clocks went back by 10 to 25 days. Each started its running clock at the wall clock's reading, and ended files of shard 1 with that.
They lost power again, and the wall clocks were right. Each then started at the highest reading in any shard's files, which was from before the step. Shard 1's files looked weeks old on a majority, and were trimmed.

**Fix.** Without a saved reading, the clock goes on from the least of the shards' last readings. So it never passes what any shard's files have seen. Saving it at the start would not do, since the file can be damaged later or the disk be full.

**Cost.** A node that has lost the file, and has an idle shard, keeps its other shards' files longer by that idle time.

**Test.** `UnsavedRunningTimeTest`. Without the fix it read 6 of 10 changes.
