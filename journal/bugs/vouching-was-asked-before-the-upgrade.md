# A table with the partitioner `any` had no snapshot during an upgrade

**Found by** an independent test on real processes.

**How it showed.** An independent test of the fixes upgraded the nodes. Snapshots were refused, and the command that the refusal named changed nothing until `cluster upgrade`. No release had it.

**Cause.** The field that records the answer needs version 9, and the check did not wait for it.

**Fix.** The check begins with `cluster upgrade`.

**Cost.** Until then such a snapshot is as exact as in 0.7.0.

**Test.** Only the test's own script, with the real 0.7.0.
