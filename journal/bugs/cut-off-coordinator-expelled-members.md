# A coordinator that had been cut off expelled a Kafka group's live members

Found by a tester, with a cut of 13 s and a session of 10 s. Nothing was lost, but each group rebalanced when the cut healed.

**Cause.** The frontend sent its clients away, but kept their groups, timed the members out, and retried that write until it got through.

**Fix.** A frontend that sends its clients away lets go of its groups.

**Cost.** None.

**Test.** `CutOffCoordinatorTest`.
