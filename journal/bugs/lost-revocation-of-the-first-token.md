# A lost revocation of the first token went unnoticed

**Found by** an independent test of forced recovery. `first` was revoked while a node was down, and the cluster was recovered from that node. The others returned and deleted their catalogs unasked, so nobody learnt that the token was an admin again.

**Cause.** `LeftOutCatalog` looked for lost revocations only among the present catalog's tokens. The first token has no record until it is revoked.

**Fix.** A first token that the left-out catalog has and the present one lacks counts too. Such nodes stop, and a salvage names the revocation. **Cost.** None.

**Test.** `SuspendedTokensTest.nodesThatTookARevocationBesideARecoveryStopHoweverLongAgo`.
