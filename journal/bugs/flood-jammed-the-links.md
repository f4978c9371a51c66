# A flood that fills the links between nodes stops all writes

**Found by** the simulation, in a search for library writers that starve. It is **still open**, and was not tried on real nodes.

**How it showed.** Three nodes could each send 3 MB a second, and 80 writers of the library sent values of 100 KB. They saved 38 in the first 13 s and none in the next 70, and a small write
to another table waited all that time. There were 20 elections. At 12 MB a second every writer got on, but leaders still changed. With slow disks in place of slow links, 80 writers were served evenly.

**Cause.** Not traced in full. The elections suggest that Raft's messages wait behind the batches that nodes pass on to leaders. Those arrive after their deadline or their leader's term, and are sent again, so the links stay full.

**Fix.** None was tried. Batches that are passed on would need a limit in time as well as in bytes, which every write would go through.

**Test.** The known issue `KnownIssuesTest.aSmallWriteIsSavedBesideAFloodThatFillsTheLinksBetweenNodes`. It passes with 5 writers instead of 100.
