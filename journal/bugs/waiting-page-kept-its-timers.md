# A page that waited at hand-offs filled the heap

**Found by** an independent test of groups.

**How it showed.** Three HTTP workers that waited at 2,048 hand-offs ended a node of 256 MB in 200 s.

**Cause.** An answer kept each of its timers until it ended.

**Fix.** `Timers` forgets one that has run.

**Cost.** None measured.

**Test.** `TimersTest`.
