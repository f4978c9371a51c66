# One wrong clock flooded history, and falsified a preview, a rebalance and lag

**Found by** independent tests with libfaketime on real nodes.

**How it showed.**

- With one clock 8 h ahead, each shard that the node led ended a file every second. The files' headers filled a size limit, which deleted changes under a minute old.
- With the clock of the catalog's leader an hour behind, `cluster set --retention 10s` said that it removed 0 changes, and removed 1,200.
- With that clock 10 minutes ahead, a rebalance saw no load. A group's lag was wrong by the error of its coordinator's clock.

**Cause.** Only stamps went by the judged time. All other code compared them with the raw wall clock.

**Fix.**

- The monotonic clock ends files. The judged time counts only for a process's first file of each shard, which may be older than the process. Comparing with the shard's next stamp was tried first, but that makes idle nodes read the tick every second.
- The preview asks a majority of each shard's replicas which files their running clocks would drop, by the function that trims use. It adds the changes that are dated as old, which follow with their files.
- `ClockJudge` gives the time to the whole node. A preview, a rebalance and a measurement of lag first take the median of what the node and its neighbours believe, which also outvotes a clock that is behind.
- `ArchitectureTest` names the classes of a node that may read the wall clock, and what for.

**Cost.** Those three requests take one more round trip, and up to a second more while a neighbour has just fallen silent.

**Test.** `OneWrongClockTest`.

**What is left.** The preview is an upper bound. Changes that a slow leader dated too early count, though their files stay for the full retention.
