# A recovery made a coordinator forget an expiry (CD19)

**Found by** a review of the code, and then shown in the simulation and on six real nodes.

**How it showed.** One stream of an HTTP worker had expired, and the worker had been told. The retention was raised, and the catalog was recovered by force while the coordinator stayed up.
Five of eight groups then got full pages of their other streams, and no error, in each of three tries.

**Cause.** `ExpiryWatch` ignores a refusal from before a recovery, but kept the record that this checkpoint had been checked. So it asked again only after the next trim.

**Fix.** A recovery voids those records too.

**Cost.** After a recovery, each group asks its trimmed shards once more.

**Test.** `WorkersErrorsTest.aRecoveryOfTheCatalogDoesNotHideAnExpiryThatWasFoundBeforeIt`, which failed without the fix. On real nodes all eight groups now get the error.
