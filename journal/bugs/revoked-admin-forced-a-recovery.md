# A revoked admin could force a recovery

**Found by** a review of [an earlier fix](revoked-token-on-a-cut-off-node.md).

**How it showed.** By reading: a node that was cut off before a revocation took the token's `cluster recover --force`. So did any node for a suspended token.

**Cause.** A recovery must work without the catalog, which alone knows of revocations.

**Fix.** A recovery needs the present catalog's word on its token, or a file in any reachable node's data folder (`RecoveryPermit`). See [the options](../rights-that-end.md).

**Cost.** Recovering a secured catalog takes one more step, on a node's host. The audit and the known issues' rig take it too.

**Test.** `LaggingNodeTest.aRevokedAdminForcesNoRecoveryOnANodeThatHasNotHeard`, `SuspendedTokensTest.aSuspendedAdminForcesNoRecovery`. Both fail with the check switched off.

**Left.** Such a token still gets the status, metrics and a recovery's preview there.
