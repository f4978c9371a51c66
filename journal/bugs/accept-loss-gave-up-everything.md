# `accept-loss` promised to give up what follows the damage, and gave up everything

**Found by** an independent test of consensus.

**How it showed.** One bit flipped near the start of a single node's purged journal. With the consent, all 10,480 changes were gone, though their history files were sound.

**Cause.** A journal that is cut before its last release has no state to go back to, and counted as empty. The refusal did not say so.

**Fix.** An only voter replaces no entry, so each shard's sound checkpoint, with the entries that follow on, is a state that it once had. The consent writes these into a new segment (`LogRemains`).
The refusal works out the same, and names each shard of which nothing would be left. Those need another file, `accept-total-loss`.

**Cost.** None on a sound disk, beyond holding the logs in memory during the check.

**Test.** `SoleCopyTest.aPurgedJournalLosesNoShardThatTheRefusalHasNotNamed`, at 20 places.

**Left.** A shard whose only checkpoint is hit is lost whole, with that consent. Its history files lack its groups, its writers' numbers and its terms. `node salvage` reads no such journal.
