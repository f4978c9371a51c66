# A revoked token's name was free again after some minutes

**Found by** an independent test on real processes.

**How it showed.** A new token of that name had the old one's groups.

**Cause.** The record was removed, and nothing else knew the name.

**Fix.** The record loses its rights and leaves the list, but stays.

**Cost.** About 110 bytes of catalog for each token that there ever was. Names that 0.7.0 had forgotten stay free.

**Test.** `RevokedTokensTest.aRevokedTokenLeavesTheListAndStaysRefusedAndKeepsItsName`.
