# A left-out catalog was discarded with a revocation and a longer retention

**Found by** a tester.

**How it showed.** Nodes that had not heard of a recovery acknowledged both commands. When they met the survivor, the token worked again and the old retention applied, with no word.

**Cause.** Only a later table made a left-out catalog worth keeping.

**Fix.** So does a later token or setting that the present catalog lacks. The nodes stop with `CONFLICT` and name the catalog.

A second tester found that this first stopped nodes needlessly after two recoveries in a day, since a recovered catalog's stamps are a day ahead. Now only what follows the recovery's safe point counts (`ReturnAfterRecoveryTest`).

That tester also found that a revocation is forgotten after ten minutes. A later purge now counts if the left-out catalog lacks a token that the recovery kept (`SuspendedTokensTest`).

**Cost.** More cases need an operator. The cluster's history still lacks those commands, so whoever gives the other up must repeat them.

**Test.** `WayBackTest.aLongerRetentionThatOnlyTheyHaveStopsThemToo`, which failed without the fix.
