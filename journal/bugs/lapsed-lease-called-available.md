# A secured cluster that refused every client was called available, and its nodes were ready

Found by a tester, a minute after two of the catalog's three nodes were killed. Every token was refused, as the manual says, but status said "serving", `/ready`
was 200, and nothing named the cause. It came with [the tokens' lease](revoked-token-on-a-cut-off-node.md).

**Cause.** Only the guard knew of the lease.

**Fix.** A node whose lease has lapsed is not ready, and its status is neither available nor healthy and begins with the reason. The doctor says what a catalog
without a majority does to a secured cluster.

**Cost.** None.

**Test.** `LaggingNodeTest.aNodeThatServesNoTokenIsNotReadyAndCallsTheClusterUnavailable`.
