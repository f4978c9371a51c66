# A revoked token worked again after a restore or a recovery of the catalog

**Found by** a review.

**How it showed.** A token was revoked, an earlier backup was restored, and the token read the feed. A recovery from a node that had missed the revocation did the same.

**Cause.** Revocations are records of the catalog, and an older catalog was believed like any other.

**Fix.** The first change of a catalog that may have lost some suspends all tokens (`Suspension`). After a restore that change comes before the leader confirms any node's copy,
and a node serves no token before that, so there is no gap. A recovery whose two survivors rule out a loss suspends nothing.

No token may end a suspension, since the first token or any admin's may be the revoked one. So the operator names the good ones in a file in a data folder. Its name has a random
id, so that a file which was left lying, or got into a backup, accepts nothing later. The refusal can be retried, so clients wait and go on.

**Cost.** A secured cluster serves no client after such an event until an operator has written that file. A suspended token can still ask for status and metrics, and an admin's can
force a recovery, as when the catalog is down. A [rollback of whole disks](restore-is-not-noticed.md) suspends nothing until it is announced.

**Tests.** `SuspendedTokensTest`. `LaggingNodeTest.anOperatorRecoversTheCatalogOfNodesThatServeNoToken` now accepts its token.
