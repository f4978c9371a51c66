# A node asked its deaf parent for the catalog again

**Found by** the CI.

**How it showed.** While one node heard nobody, a stream on another waited 1.7 s at a move's fence.

**Cause.** The deaf node told its child after a second that its copy was behind. The child began its search with the same node, and waited 0.7 s for that silence.

**Fix.** The parent that is left is tried last.

**Cost.** None.

**Test.** `PartialCutsTest.nobodyWaitsLong`, which a change of timing had made fail.
