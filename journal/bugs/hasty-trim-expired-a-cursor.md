# A trim without its note expires a cursor that has missed nothing

**Found by** the simulation, in one of 5,000 seeds (6100322 on dd099028). It is **open**.

**How it showed.** Under a size limit and slow disks, a cursor from before a move got `CURSOR_EXPIRED` though no change of its stream had been trimmed. It skips nothing.

**Cause.** A trim waits only a second for its note of each stream's last change, and on full disks not at all. Without the note, a change counts for every stream that its partition has been in since the cursor.
A test shows that on full disks. That the seed's note was missing too is inferred.

**Fix.** None was tried. A trim that waits longer lets the disk fill.

**Test.** `ExpiryTest.aChangeOfAPartitionThatHasLeftExpiresNoCursorThoughItIsTrimmedInHaste`, which is expected to fail.
