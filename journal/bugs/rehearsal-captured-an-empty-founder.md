# A rehearsed restore captured an empty live founder

**Found by** an independent test of backups. A live founder got a new disk and started first. It joined a rehearsal, and then stopped both sound live nodes.

**Cause.** A rehearsal keeps calling the live address of a node that it lacks, and an empty folder took any caller's history.

**Fix.** Greetings carry checksums of `cluster.founders`. An empty node takes a restored history from a caller only if the two lists share an address.

**Cost.** An empty founder whose list is spelled unlike the others' waits until it reaches a founder itself.

**Test.** `RehearsalTest.anEmptyLiveFounderDoesNotJoinTheRehearsal`.
