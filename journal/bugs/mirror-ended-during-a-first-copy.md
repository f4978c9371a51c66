# The mirror ended while a table's first copy ran

**Found by** an independent test.

**How it showed.** `PostgresMirror` was started as the manual says, and ended with `BUSY` after 15 s.

**Cause.** A snapshot now waits for the copy, and the library gives up at its timeout. `braid tail` asks again, and the mirror did not.

**Fix.** It asks again, and says what it waits for. The manual tells other programs to.

**Test.** `ExamplesTest.aMirrorWaitsForACopyThatOutlastsItsClientsTimeout`.
