# `tail` waited without a word in a healthy cluster

**Found by** a tester (`library/03`).

**How it showed.** It did behind a dead worker, at a hand-off whose giver had no worker, and on a retired stream.

**Cause.** Only refusals were obstacles, and a start after a retirement meets no hand-off.

**Fix.** A worker's `obstacle()` names both waits. `tail` ends if it starts in a retired stream.

**Cost.** `obstacle()` is not null for a moment at each hand-off.

**Test.** `WaitingTailTest.tailSaysWhatItWaitsForInAHealthyCluster`.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
