# `put` saved a pinned table's file in part, and never timed out on an open pipe

**Found by** a tester (`groups/02`, `library/07`).

**How it showed.** Of three lines whose second named no partition of the table, the other two were saved. In an outage a slow pipe was read on in silence.

**Cause.** The partition was checked only in the writer. And the one thread waited for an answer only when its window was full.

**Fix.** The table is described first, and a line without a partition is a bad line. One thread reads, and another always waits for the oldest write.

**Cost.** A bad file is reported only once the cluster has answered.

**Test.** `LoaderTest.aLineThatAPinnedTableRefusesIsABadLine` and `PatientPutTest.putTimesOutThoughItsPipeStaysOpen`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
