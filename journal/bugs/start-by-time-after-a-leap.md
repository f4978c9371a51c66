# A start by time passed over a change just after all clocks had leapt

**Found by** seed 63002478 on 4826c286.

**Cause.** A start may pass over changes that are dated in the future, from before the clocks went back. "The future" was judged by the believed
time, which trails a leap for a moment, so a change passed for a future one that no clock had there any more.

**Fix.** That judgement takes the latest that the time may be, in `Locator` and for Kafka's search by time.

**Test.** `StartByAgeTest.aStartJustAfterAllClocksHaveLeaptTakesNoChangeForAFutureOne`.

**Cost.** After the clocks have gone back once, a node with a fast clock can start a reader too early.
