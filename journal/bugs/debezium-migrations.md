# The Debezium recipe's copy was silently wrong after a shift of keys or a migration

**Found by.** A tester.

**How it showed.** One update of a deferrable key left 2 of 101 rows. A renamed key, an added column and a generated column left wrong
rows. There was no error.

**Cause.** A change of key comes as a delete and a create, row by row, so a delete could remove the row that had just moved there.
PostgreSQL sends no changes of schema.

**Fix.** The example stops if a create meets an older row, or if a table's key or columns differ from those of its snapshot. The manual
says how to take a new snapshot. A table that is dropped, renamed or rewritten sends nothing by itself, so the recipe has event triggers
(`migrations.sql`) that compare all tables' shapes before and after each such command, and log the names of those that changed. The example stops at that.
It first commits its place there: the test failed once because a group with no offset in that topic is, by the code, not moved by the seek.

**Cost.** A migration now needs a new snapshot. The triggers need a superuser and PostgreSQL 14, and read the catalog twice for each `ALTER TABLE` or `DROP`.

**Test.** `DebeziumTest.copyStopsAtWhatItCannotFollowAndIsRightAfterANewSnapshot`.
