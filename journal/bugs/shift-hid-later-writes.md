# After a shift of dates, given-up nodes deleted writes that they had taken since the recovery

**Found by** a tester.

**How it showed.** After a forced recovery the survivors' clocks were an hour behind for 8 s. The given-up nodes later took 16 writes alone, met the others, and discarded all 16. None stopped.

**Cause.** A left-out replica's last change was dated with the cluster's present lead, which its log had never taken part in. It seemed an hour older than the recovery.

**Fix.** The record of a recovery has the lead of that moment, and no larger one is subtracted. Where it is not known, none is, which errs towards keeping.

**Cost.** One field. After a shift, a node may stop needlessly if the recovery was itself lost.

**Test.** `TwoHistoriesTest.alsoIfTheOthersClocksHaveGoneBackInBetween`.
