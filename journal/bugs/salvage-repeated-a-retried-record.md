# A salvage saved a retried record without a key twice

**Found by** a reading of the journal.

**Cause.** A write that was retried across a recovery is in both histories, in different places. With a key, `put` sees a newer change and asks. Without one, it saw nothing.

**Fix.** Such a line is doubtful if the table has, since the histories parted, a record with the same partition, producer's timestamp and value.

**Cost.** An entry in memory for each line without a key. Two equal records of one millisecond cannot be told from a retry, so the operator decides.

**Test.** `TrimmedSalvageTest.aRecordWithoutAKeyThatItsProducerHasRetriedIsNotSavedAgainUnasked`.
