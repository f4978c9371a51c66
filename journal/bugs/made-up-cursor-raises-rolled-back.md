# Any reader can raise `ROLLED_BACK` (open)

**Found by** an independent test on real processes.

**How it showed.** One read with a changed epoch made the doctor report a rollback for an hour.

**Cause.** A cursor has only a checksum, so it proves nothing.

**Fix.** None yet. Clients compute cursors from pages, so nodes cannot sign them. A secret in the terms' ids would show in any two cursors. What is left to try: name the token, and be critical only once two owners have brought such a cursor.

**Cost.** None.

**Test.** `RollbackAlarmTest.aCursorThatAReaderHasMadeUpRaisesNoAlarm`, expected to fail.
