# A failover fed itself

Found by runs on 96 and 144 separate servers. A zone's cut of 15 s gave waits of up to 40 s, and one cluster was still unwell 54 s after it had ended.

**Cause.** Writers, readers and nodes each went round whatever was late, and nothing bounded the lateness that this added. A zone's return added bursts of catching up.

**Fix.** A process reacts once, and then [holds still](../storm-of-doubts.md). A node that is back catches up in turns, and is left alone meanwhile.

**Cost.** A second fault within 3 s of trouble takes 0.6 to 0.9 s to notice.

**Test.** `SpellTest`, `OverloadTest` and `SlowNodesTest.manySlowNodesAreMarkedAFewAtATime`.
