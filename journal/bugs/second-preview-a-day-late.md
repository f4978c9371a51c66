# A second recovery's preview showed tomorrow

**Found by** an earlier round, which listed it as a known issue.

**Cause.** A recovered catalog's stamps leap by a day, and the preview read one as a time.

**Fix.** It shows the last stamp from before the leap.

**Cost.** The time can be earlier than the truth.

**Test.** `ReturnAfterRecoveryTest.thePreviewOfASecondRecoveryShowsNoTimeInTheFuture`.
