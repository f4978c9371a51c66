# A new kafka-go group at the end was stopped for another group's reading

**Found by** an independent test of the check of first commits. Two groups had one client id, and one read from the beginning. When the old records expired, the other's first commit was refused. No release had it.

**Cause.** What was sent was known for each client as one run of offsets. The first group's start was taken for the second's, and their fetches broke each other's run.

**Fix.** For clients that may skip, a node now keeps the last 16 runs, by connection. No request says which is a member's. But a reader that has skipped has left a run behind where it stood, so the commit is checked against the lowest such place. The union of the runs would not do: a quick group would vouch for a slow one that has skipped.

**Cost.** A short list for each fetch of such a client. If one group does skip, or loses its connection where the records then expire, another with its id can still be stopped at its first commit. Before `cluster upgrade` there is one run, as before.

**Test.** `KafkaHeadStartTest.memberAtTheEndIsNotStoppedByAnotherReaderOfItsClientThatBeganAtTheBeginning`, and the one after it.
