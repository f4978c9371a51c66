# A prefix feed's group showed no lag within its snapshot

**Found by** an independent test on real processes.

**How it showed.** With 999 rows to go, the lag was 0.

**Cause.** A prefix feed's lag is counted by reading the history, which lacks a snapshot's rows.

**Fix.** Within a snapshot it goes by sequence numbers, as other feeds do. That is an upper bound, and the manual says so. An exact count would read all rows for each measurement.

**Cost.** None.

**Test.** `PrefixLagTest.theRowsOfASnapshotThatAreStillToComeCount`.
