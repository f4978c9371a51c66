# Counting an old group's lag exhausted the heap

**Found by** an independent test of the library.

**How it showed.** A group of 512 streams stood still through 300 moves. `group show` left 184,624 counts open and caused 40 elections, and `group seek` ended a node. A scrape of the metrics did the like.

**Cause.** Each stream was counted once for every kept layout, all at once, and again at each step of the search for its oldest change. A step was sized by the present layout alone.

**Fix.** A stream is counted once between each two of its own hand-offs (`Stretches`). Steps are sized by those counts, and a stream with more takes several. The oldest change is sought only in the first stretch that has any.
After 8 s, streams with over four stretches get an unknown lag, so that a seek or a drop still ends within a client's 15 s.

**Cost.** Such a stream is also not checked for expiry by that measurement.

**Test.** The three tests of lag in `OldLayoutsTest`.

**Left.** The work still grows with a stream's own hand-offs.
