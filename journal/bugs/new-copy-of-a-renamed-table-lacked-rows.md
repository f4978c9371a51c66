# A new Debezium copy of a quiet, renamed table lacked its rows

**Found by** a tester: 1 of 100 rows, with no error. Also, a copy that had applied only a `TRUNCATE` could not restart a day later.

**Cause.** The copy guessed from its columns, and from a topic's length, whether it had missed something.

**Fix.** A new file reads every topic from offset 0, and an old one from its own offset. Braid refuses one that has expired, and the copy then asks for a new snapshot.

**Cost.** A new file needs a new snapshot once any notification has expired, also for a table that has never had a row.

**Test.** `ReplicaTest.afterTheRetentionOnlyACopyThatMissedNothingGoesOn`.

The scripts that first showed it passed at least three times each, and their controls once.
