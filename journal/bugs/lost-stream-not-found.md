# A stream that a recovered catalog had lost got NOT_FOUND

**Found by** a tester.

**How it showed.** The catalog was recovered from a copy that had missed a resize. A reader or an HTTP worker of a stream which that had added got `NOT_FOUND`, where the
manual says `CURSOR_UNSAFE`. Nothing was skipped, but nobody was told to check a copy or to seek the group.

**Cause.** The check was in the node's subscriptions, and the library's `Opener` refuses a stream that its feed lacks before it subscribes. A commit or a seek with such a
cursor got `CURSOR_FOREIGN`.

**Fix.** A feed keeps every stream that it has ever had. So a cursor of the right feed, for a stream that a current catalog lacks, proves a lost history, and gets
`CURSOR_UNSAFE` in all four places (`View.lostIn`). That needs no record, so it holds after a rollback of whole disks too. A stream that is only named, with no cursor, still gets `NOT_FOUND`.

**Cost.** None.

**Test.** `RestoredGroupsTest.aCursorOfAStreamThatTheBackupLacksIsUnsafe`.
