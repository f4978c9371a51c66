# The Debezium copy mixed the rows of two tables

**Found by** a tester.

**How it showed.** The copy of `größe` had the rows of `grüße`, and the program ran on in silence.

**Cause.** Debezium gives both the topic `shop.public.gr__e`.

**Fix.** The heartbeat logs tables that share a topic, and their copy stops. The program also makes two underscores of a character beyond U+FFFF, as Debezium does. It made one, and so
did not know such a table's messages.

**Cost.** None beyond [that query's](copy-of-partitioned-table-stayed-stale.md).

**Test.** `DebeziumTest.copyRefusesATableWhoseTopicWouldNotHaveJustItsChanges`.
