# Writers made a failover, or an overload, worse

**Found by** runs on 96 and 144 separate servers, and a ramp on 48.

**How it showed.** A zone's loss made writes wait up to 40 s, and clients sent up to 2.7 times the bytes. Past its ceiling the cluster saved less, the more it was offered.

**Cause.** Each producer session chose its own proxy, and sent all its batches again after each setback. The sessions' windows added up to queues that were longer than a copy's life.

**Fix.** A writer has one way and one window for all its shards, and a session sends one copy after a setback. See [one route](../one-route.md).

**Cost.** A shard that its proxy cannot reach waits 0.4 s before the writer goes round. A busy writer whose round trip suddenly grows by over 0.25 s falls a few seconds behind, once.

**Tests.** `OneRouteTest`, `OverloadTest`, and `RoutingTest.theUpperProxiesAreDealtEvenlyToTheLowerOnes`.
