# Starts at `earliest` let a node outgrow `retention.size` by 8 s of writes

**Found by** a tester.

**How it showed.** With a limit of 80 MB and 5 MB a second of writes, a node had 120 MB while somebody read from `earliest` twice a second.

**Cause.** Each start holds the next trim back for 5 s. The leader kept one pending trim, and decided on the next only after it, so two waits added up.

**Fix.** The leader keeps every pending trim, each with its own time. Replicas also say what steady writes will push out within a head start, and
a start gives that up first. Writes are steady if they have lasted three head starts, so a burst that fits is not trimmed for a reader.

**Cost.** While readers start at `earliest`, up to 5 s of writes go sooner than the limit demands. After a sudden rise in writes the head start
still comes first, and a node can be over by 5 s of that rise.

**Test.** `EarliestTest.readersThatKeepStartingThereDoNotMakeANodeOutgrowItsSize`.
