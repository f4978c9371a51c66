# A restart of Connect lost a row whose key had changed

**Found by** a tester: 2 to 4 rows in four orderly restarts, with no error.

**Cause.** Debezium gives the delete and the insert one position, and Connect can stop between them.

**Fix.** The copy [stops there](../debezium-copy-position.md#a-stop-within-one-change), unless a replay brings the insert. A tombstone can be lost in the same way, which stays **open**.

**Cost.** A new snapshot.

**Test.** `ReplicaTest.aChangedKeyWithoutItsInsertStopsTheCopyUnlessAReplayBringsThat` and `DebeziumTest.aStopOfConnectWithinOneChangeLosesNoTombstone`.

The scripts that first showed it passed at least three times each, and their controls once.

**For other consumers no fix was built.** Braid never gets the missing record. A transform in Connect that sets the position back is left to try, and the case was not run on Apache Kafka.
