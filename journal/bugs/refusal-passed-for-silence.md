# A forced recovery overruled nodes that refused the operator

**Found by** an independent test of upgrades. With one of three nodes upgraded, `recover all --force` went ahead, though the other two had just answered `UNSUPPORTED_VERSION`. They served on, and the cluster lacked 100 of 200 acknowledged writes.

**Cause.** A node counted as running only after a status or `UNAUTHENTICATED`.

**Fix.** Any answer counts, also a limit of connections or a certificate that the command rejects, unless it shows another cluster or history. The refusal quotes the answer.

**Cost.** A server with a foreign certificate at a dead node's address blocks a recovery until it is stopped or out of the operator's reach.

**Test.** `RefusingNodesTest`.

**Left.** The doctor still says that such a node does not answer. The reason is in the log.
