# The Debezium recipe's copy was silently wrong after a shift of keys or a migration

**Found by.** A tester.

**How it showed.** One update of a deferrable key left 2 of 101 rows. A renamed key, an added column and a generated column left wrong
rows. There was no error.

**Cause.** A change of key comes as a delete and a create, row by row, so a delete could remove the row that had just moved there.
PostgreSQL sends no changes of schema.

**Fix.** The example stops if a create meets an older row, or if a table's key or columns differ from those of its snapshot. The manual
says how to take a new snapshot. **Still open:** a table that is dropped and made again, or whose values a migration rewrites, sends
nothing by which to tell, and an added column shows only at the table's next write.

**Cost.** A migration now needs a new snapshot.

**Test.** `DebeziumTest.copyStopsAtWhatItCannotFollowAndIsRightAfterANewSnapshot`.
