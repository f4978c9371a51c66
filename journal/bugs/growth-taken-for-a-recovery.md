# A restart while one node grew to two recorded a forced recovery

**Found by** an independent test of consensus.

**How it showed.** The first node restarted before the second voted in the catalog. All tokens were suspended and trims held. A survivor that restarted at that point recorded a second recovery.

**Cause.** A leader that was the only voter of a catalog that named other nodes concluded that a power cut had interrupted a recovery.

**Fix.** Only an era in the log that the catalog lacks shows that, and only an operator's command begins an era. The old sign still counts within such an era of a release up to 0.4.0.

**Cost.** None.

**Test.** `GrowthTest`: two cases, and its random runs, which must end without a recovery.
