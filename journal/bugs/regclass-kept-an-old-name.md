# A `regclass` value kept the old name of a renamed table

**Found by** an independent test.

**How it showed.** After a rename, the database printed the new name and Braid kept the old one, with no notice.

**Cause.** The row has an OID, and only its text changes.

**Fix.** The digest that already notices a renamed enum label now has the names that a column's `reg` type can print, so the table is announced and copied.
A digest of all relations would copy an audit table for each new partition. So a relation counts only once its row type, or for a sequence or an index its own row, was altered after it was made.

**Cost.** Such a table is copied once after the upgrade, and at each rename, whether or not a row names that object. A value keeps the name of a dropped relation, where PostgreSQL prints the number.
A sequence or an index that is renamed in the transaction that made it, or an index that was ever rebuilt, is not noticed.

**Tests.** `AlteredTypesTest.aValueThatNamesAnObjectFollowsItsRenaming` and `otherTablesComeAndGoWithoutACopyOfOneThatNamesTables`.

**Still open: a dropped relation.** These ways were weighed on paper, and none was built. A digest of all relations restarts the table's copy at each new or dropped one, so a large audit table beside hourly partitions might never be whole. It also misses a relation that comes and goes between two surveys. Remembering the names that were sent misses one that is made again. Only a scan of the table at each drop is exact.
