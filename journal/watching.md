# What watching may cost

The page and the metrics should add under 2% to the servers' cores at Tidewell's load: about 0.17 cores on 48 nodes. All
figures are the nodes' CPU time from `/proc`, on a shared 32-core machine with a load average of 60 to 150. "On" is one
page asking every second, and every node scraped every 15 s.

## Choices made by counting, not by measuring

- **The map** comes from the readiness sets, when asked. A counter for each partition would put work on the write path
  whether or not anybody looks.
- **Lag** uses the code of `group show`, so the two cannot disagree. Unbatched, 60 groups of 32 streams on three shards
  each need over ten thousand calls a round. So one node measures for all, with one message a leader for each step.
- **The wait** needs the stamp of a page's oldest change. The page's end is free, but hides a stall: a page held up for
  seconds ends at the present. So a page carries that stamp.

## Measurements

| Version | Cluster | Off | On |
| --- | --- | --- | --- |
| first | 48 nodes at Tidewell's load, alternating 10 s windows | 11.7, 9.6, 8.5 | 11.6, 9.2, 6.7 |
| first | the same nodes idle, with 60 stopped groups | 0.75, 0.74 | 1.73, 1.53 |
| second | 12 idle nodes, with 60 stopped groups | 0.21 | 0.35, 0.35 |

The first row says nothing: the JVMs were still warming up, and that drift is far larger than the effect sought. The
second was a surprise, at about five times the allowance. Three suspects were removed together, so their shares are not
known:

- A stopped group's count was read from history in every round, though it never changes. It is now kept.
- Every replica was surveyed every 2 s. A healthy survey now stands while the nodes' short reports agree with it.
- All 48 nodes formatted every group's metrics, in code too rarely run to be compiled. Now three do.

The third row has a quarter of the nodes, so it does not show what these changes gained. Of its 0.14 cores, 0.07 were
the JIT compiler, 0.05 the nodes' loops and 0.01 the HTTP threads. The next suspect is the pings on the links that
watching keeps open, four a second each.
