# A restart forgot known damage

**Found by** an independent test of consensus.

**How it showed.** A node that was cut off found a damaged block, and was restarted. It was then healthy, ready and counted for `safe-to-stop`, with the bit still flipped.

**Cause.** The file `repairing.*` was made only once another replica had answered.

**Fix.** It is made and synced when a read finds the damage. A repair that no other replica can help checks the file by itself, so a passing read error is no lasting mark on an only copy.

**Cost.** One sync of the folder for each damaged file.

**Test.** `MendingTest.damageThatWasFoundOutlastsAPowerCut`.

**Left.** A disk without room for an empty file forgets, until the next scrub.
