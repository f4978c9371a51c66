# A librdkafka group that started while tokens were suspended stood still afterwards

**Found by** the audit's `restore`, on a secured cluster and a busy machine: a group got no record and no error.

**How it showed.** Six consumers started after a restore, 20 s before their token was accepted. None had joined 38 s after that. All were in librdkafka's state `wait-metadata`.

**Cause.** The frontend names coordinators with its own token, which is never suspended. Metadata needs the caller's. librdkafka asks for it once it has a coordinator, and after a few failures waits for its
periodic refresh, by default five minutes. The audit's record has no client log, so it is not certain that its group was in this state.

**Fix.** A coordinator is named only once the node serves the caller's token. librdkafka asks for one without end.

All six then joined, and were told of the restore.

**Cost.** In a secured cluster, one more call to the frontend's node for each such request.

**Left.** An outage that begins between the two requests has the same effect on librdkafka. That is [still open](kafka-group-stands-still-after-suspension.md).

**Test.** `FrontendTokenTest.aSuspendedTokenIsNamedNoCoordinator`.
