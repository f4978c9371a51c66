# A Debezium copy without rows took a table whose migration it had passed over

**Found by** a tester, in [an earlier fix](copy-wrong-for-five-more-sources.md).

**How it showed.** The copy followed an empty table while another was migrated. Restarted with both, it had 7 for 700, and no error.

**Cause.** A file without rows took any table, so that a mistyped name did not spoil it. But it reads the notifications meanwhile.

**Fix.** The file records every table that a notification has named, and refuses to add one of those.

**Cost.** None.

**Test.** `DebeziumTest.copyWithoutRowsRefusesATableWhoseMigrationItHasPassedOver`, which failed without the fix.
