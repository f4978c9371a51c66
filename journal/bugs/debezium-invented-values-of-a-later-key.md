# The Debezium recipe invented values for a column that later became the key

**Found by** an independent test. One migration added a column, filled it and made it the key. Its NULLs arrived as 0, and in a table that had had no key, each update deleted the key 0.

**Cause.** `PastColumns` left today's key NOT NULL while Debezium decoded an older change.

**Fix.** Only the key that the log names stays NOT NULL. Where the log names none, today's does until a change lacks it, and the class then has Debezium read the table's description again before that change. Calling such keys nullable from the start was rejected, since a snapshot's query for a nullable key cannot seek in its index.

**Cost.** Changes of tables whose key is not in the log are scanned for NULLs. Filling the column still sends a delete of its earlier value, which is null unless the column had a default.

**Test.** `DebeziumTest.aColumnThatLaterBecomesTheKeyKeepsItsNulls`.
