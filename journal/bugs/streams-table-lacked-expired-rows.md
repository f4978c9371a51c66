# A Kafka Streams table silently lacked expired rows

**Found by** two testers: a global table had 10 of 1,010 rows, and an optimized one none of 100 after a move.

**Cause.** Both are restored from their source topic, so no compacted changelog is asked for and refused.

**Fix.** Braid refuses the beginning of a trimmed topic to Streams' restoring consumers, which it knows by their ids. State whose changelog is turned off stays **open**: Braid sees only an ordinary consumer. Its case does the same on Apache Kafka 4.4, where 502 of 1,000 sales found no customer.

**Cost.** Such a table cannot be restored at all after a trim, even if its writer renews every row within the retention.

**Test.** `StreamsTest.aTableIsNotRestoredFromATopicThatHasLostRows`, which failed without the fix.

The scripts that first showed it passed at least three times each, and their controls once.
