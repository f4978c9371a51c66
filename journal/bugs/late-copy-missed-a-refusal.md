# A late Debezium copy ran on at a table that it cannot follow

**Found by** a review.

**How it showed.** A copy of an unlogged table, begun after retention had passed, stayed empty in silence.

**Cause.** The heartbeat logged such a table once for each start of Connect. Retention removed that message, and a topic that never
had a record does not show that the copy is late.

**Fix.** The heartbeat repeats it each minute.

**Cost.** One small message a minute for each view and each such table.

**Test.** `DebeziumTest.copyRefusesATableAlsoOnceRetentionHasRemovedTheFirstWordOfIt`.
