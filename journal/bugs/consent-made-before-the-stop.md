# A consent file that was made on a running node gave up later writes

**Found by** a tester, on real nodes (t4ops/03). `accept-recovery` was made on a healthy node, as by a loop over all hosts. A later recovery left that node out. It stopped, its supervisor started it again, and it discarded the only copy of ten acknowledged writes.

**Cause.** Only a start looked at the file. One that came while the node ran was still there after the stop, and so passed for an answer to it.

**Fix.** Before a node asks for a consent to something new, it takes away a file that is there. The same holds for a refused recovery of the catalog.
A file stays if the node had stopped for the same changes before: under a supervisor such a node is up much of the time, and the operator's file must count then.

**What is left.** A file that is made in the two seconds between the asking and the end of the process counts.

**Cost.** One listing of the folder at such a stop.

**Test.** `ConsentTest.norIsOneThatWasMadeWhileTheNodeRan` failed without the fix, with room and on a full disk. `butOneThatFollowsAStopForTheSameChangesCounts` is its control. The tester's script is right now.
