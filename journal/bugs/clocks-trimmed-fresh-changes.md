# Two clocks that were ahead deleted fresh changes

**Found by** a review, and shown on real nodes by a tester.

**How it showed.** Two of three clocks went two days ahead for some seconds. 15 s after their write, 312 of 1,000 changes were
left. On a cluster of one node, one clock was enough.

**Cause.** A replica measured a file's age on its wall clock, and the leader believed a majority of those.

**Fix.** Files age on a `RunningClock`, which counts the monotonic time for which the node has run, and is saved in the file `clock`.
No wall clock has a say. Counting only since the last start would not do: nodes that restart more often than the retention would
never trim. Crediting the time for which a node was down would trust the wall clock at a start, where it is most often wrong.
A node without the file goes on from the latest ending that its history files note, so the files of earlier releases keep their ages.

**Cost.** History is kept longer by the time for which a majority of its replicas were down, and by up to a 200th of the retention
for each restart. After the upgrade it is kept longer once, by the age of the node's newest ended file. A node that holds history writes one
sector every 200th of the retention, also when idle, and more often just after a start.

**Test.** `RetentionTest.norDoAllClocksTogether` and the two after it. The simulation has the fault `BAD_TIME_SOURCE`, and its checker
allows nothing for clocks any more: with ages by the wall clock, 7 of 400 runs fail.
`EarliestTest` and `PruningTest` had set clocks to move a trim; one now waits, and the other holds back the wishes.
