# A recovered catalog forgot a restore, and Kafka offsets went back

**Found by** a tester. The catalog was recovered from a copy that had missed the record of a restore. 191 of 200 records then had another offset, and an offset
of the lost history skipped 50 records with no error. A lost record of a shard's recovery also changed offsets.

**Cause.** Kafka offsets follow from the catalog's list of recoveries and restores, and only the catalog had that list.

**Fix.** Each shard keeps the list in a register (`RecoveryNote`). It is held while its node's catalog lacks any up to the last that concerns it, and
its leader has them put back unchanged (`LostRecoveries`). They go where they were, before the later records. So eras keep their numbers, and a client that has counted them still
learns of the later ones. `cluster recover --restored` returns once every shard has its note. Readers are now also sent back to have their cursors checked if the list changes but not its length.

**Cost.** One register in each shard after a recovery or a restore, and one message more. A node whose copy of the catalog lacks a shard's recovery does not serve that shard.

**Tests.** `LostFactsTest.offsetsStayAsALostRecordOfARestoreHasMadeThem`, `offsetsStayAsALostRecordOfAShardsRecoveryHasMadeThem` and
`aRunningShardServesNobodyUntilTheCatalogHasItsRecordBack`.
