# Writes waited for one narrow link between two nodes

**Found by** a tester, on three real nodes (tfix2/04). It is **open**.

**How it showed.** Only the link between two nodes was narrowed to 1 or 2 Mbit/s, under 1 MB of writes a second. The library waited 3.1 to 3.7 s in three runs of four. Small HTTP writes waited 6 to 8 s, or got 503.

**Cause.** Not confirmed, and no fix was tried.

**Test.** The script `one-narrow-link-holds-writes`, which is listed as `sometimes`. In its one run a small HTTP write waited 4.3 s, and in its control 0.1 s. One simulated try, with that load from the library and 2 Mbit/s for 20 s, had no wait of 3 s.
