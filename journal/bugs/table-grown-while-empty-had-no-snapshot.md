# A table that grew while empty, before the upgrade, never had a snapshot again

**Found by** an independent test of the fix that refuses snapshots of grown tables. No release had it.

**Cause.** Before version 9 the catalog cannot record that a table was empty when it grew, and no record counted as "it had records".

**Fix.** Every growth is now recorded, so no record means "not known". `--keep latest --complete` then vouches for the table, as for the partitioner `any`, and the refusal says so. One that is known to have had records stays refused.

**Cost.** Such a table has no whole snapshot between its nodes' upgrade and that command.

**Test.** `PinnedSnapshotsTest.anOperatorCanVouchForATableThatGrewBeforeTheUpgrade`.
