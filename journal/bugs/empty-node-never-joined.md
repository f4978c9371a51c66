# An empty node that the catalog needed never joined

**Found by** an independent test of upgrades, and seeds 51000121, 51019393 and 51002338 on ff4a6057.

**Cause.** At a new address it started no replica before the catalog had recorded that, which took its vote. And if it was no founder, it asked only founders for a copy, though all were gone.

**Fix.** It starts the catalog's replica at any address. After 2 s it also takes the copy of a caller that lists one of its founders.

**Cost.** None.

**Test.** `EmptyReturnTest`.

The script for a new address passed three times, and its control once.
