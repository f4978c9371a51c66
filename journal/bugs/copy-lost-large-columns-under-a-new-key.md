# The Debezium copy lost a large column when its row got a new key

**Found by** a tester.

**How it showed.** Beside a table `"Customer"`, a row of `orders` got a new key. Its 64 KB text became Debezium's placeholder, and the program ran on. In a later table without
`REPLICA IDENTITY FULL`, a large `float8[]` became null, so looking for the placeholder would not do.

**Cause.** The recipe left that setting to Debezium, which does not quote names, gives up at the first error, and begins only after the snapshot. The program notices a missing old row in an
update, but a new key comes as a delete and an insert.

**Fix.** `migrations.sql` sets it, on the tables that exist and on each new one. It logs any later change of the setting, the heartbeat logs tables that lack it, and the copy stops at either.

**Cost.** Tables that Debezium does not capture get the setting too. `migrations.sql` commits after each table, so it cannot run inside a transaction.

**Test.** `DebeziumTest`: `copyKeepsLargeColumnsUnderANewKeyBesideATableWithACapital` and `copyStopsForAsLongAsATableLacksItsFullIdentity`.
