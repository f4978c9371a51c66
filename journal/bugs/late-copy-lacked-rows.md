# A Debezium copy that began after the retention lacked most rows

**Found by** a tester.

**How it showed.** `replica.py` was started with a new file a day after the snapshot. It had 1 of 100 rows, and ran on with no error.

**Cause.** A new group starts at the oldest record, and the program did not check that this was the topic's first.

**Fix.** If it has seen nothing of a topic whose first records are gone, it stops, and commits offset 0 there. It stops again at each start until the seek before a new snapshot.
A tester found that a first form ran on when it was restarted, and that the manual's new advice made a table of many partitions. The program now refuses such a table.

**Cost.** It asks for a snapshot even if a whole later one is still kept.

**Test.** `DebeziumTest.copyThatBeginsAfterTheRetentionAsksForANewSnapshot` and `copyRefusesATableOfSeveralPartitions`.
A review saw each wait in vain for its error without its check, and the first also with the fix's first form.
