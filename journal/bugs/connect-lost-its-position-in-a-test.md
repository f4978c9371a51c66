# A test of Debezium failed now and then

**Found by** CI.

**How it showed.** After a kill of Connect, the copy was right, but a keyless table's delete never came.

**Cause.** Probably the test's. Connect rewrites its file of positions in place, and takes a file that is cut short for none. It then takes a new snapshot, where the test expects a replay.
Emptying the file after the kill gives the same failure at the same line. The failed run kept no logs, and the cut itself has not been seen.

**Fix.** The test still kills Connect, and puts a whole file back if the kill has cut it. A failure now prints what was read, and Connect's log.

**Cost.** None.

**Test.** `DebeziumTest.copyEndsEqualToTheSourceAndAKeylessTableKeepsItsOrderThroughCrashesOfConnect`.
