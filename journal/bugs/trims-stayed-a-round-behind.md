# Trims could stay a second behind for good

**Found by** `KeptJournalTest.retentionByTimeKeepsUpWithASteadyLoadWithoutCopying`, when another fix changed its timing. The node kept one more second of writes throughout.

**Cause.** A trim was skipped while another was under way. The next round began with that skipped one, which was then under way when the new one became due.

**Fix.** A trim that goes further is proposed at once.

**Cost.** None known. There is at most one such entry for each file.

**Test.** That test failed, and passes unchanged with the fix. It meets the race only by its timing.
