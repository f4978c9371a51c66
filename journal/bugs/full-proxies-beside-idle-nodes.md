# Proxies stayed full beside idle nodes

**Found by** runs on separate servers, and then a simulated trial.

**How it showed.** After a zone's loss writes waited up to 15 s, and on 48 servers the p99 was longer than on 0.7.0.

**Cause.** Their number went by prices alone.

**Fix.** It is [corrected by how full they are](../full-proxies.md).

**Cost.** Up to three times the proxies, each of which costs every leader a message a tick.

**Test.** `ProxyCountTest` has the rule. The trial of 144 nodes that shows the bug takes three minutes, so it is outside the CI.
