# The Debezium copy skipped records after a power cut

**Found by** a tester: 101 of 151 rows, with no error. An older or deleted file did the same.

**Cause.** SQLite rolled its last batch back, but the copy resumed from its group.

**Fix.** [The file alone](../debezium-copy-position.md) has the position. The copy reads its last record again, and compares the time, to notice another cluster.

**Cost.** A file of an earlier program is refused, since it does not say where it is.

**Test.** `ReplicaTest.anOlderOrDeletedFileGetsWhatItLacks`.

The fix's first form missed a restore that lost the very record it read again, since that offset leads across the gap. A trial with a real restore showed it.
The copy now asks for its own offset then: `aRestoreThatLosesItsLastRecordStopsTheCopyUntilANewSnapshot`.
A tester then found that a new file, or one that was behind, read across that gap in silence. The copy now stops at any jump of offsets that no snapshot has followed.
A jump shows only with the next record, so until then such a file is still not told, unless its group is stopped. `aNewCopyOfAQuietTableStopsAfterARestore` is expected to fail.

The scripts that first showed it passed at least three times each, and their controls once.
