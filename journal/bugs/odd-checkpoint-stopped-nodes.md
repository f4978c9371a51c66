# One odd checkpoint ended or hung each node that read it

**Found by** an independent test of groups, and one of limits.

**How it showed.** A cursor with -1 recoveries ended two of three nodes. One with a partition beyond all others made the count of a prefix feed's lag spin for ever.

**Cause.** A cursor took any numbers, and any exception in a request ended the node.

**Fix.** `Cursor` checks its ranges, and ints are decoded exactly. A stored checkpoint is read as the nearest valid one. `RequestBoundary` logs, counts and answers a bug in a request of any protocol; a failed `check`, a failed disk and an `Error` still stop the node. The simulation and the fuzz test of real nodes fail on the count. `Watchdog` logs where a loop has computed for 15 s, and stops the node after 60 s.

**Cost.** A handler that fails half way can leave its own state half changed. Two more wake-ups in 5 s for each loop.

**Test.** `OddCheckpointsTest`, `RequestBoundaryTest`, `WatchdogTest`.

**Left.** A bug while applying an entry, or in a timer of shared state, still ends the node. Of a request's calls into Raft only a proposal turns every exception into a stop. A bare `exceptionally` can still hide a bug from the count.
