# Clients at the connection limit shut out other nodes and the frontends

Found by a tester. With library readers in all places of one node, its HTTP writes got 503 while `/ready` said 200, and a restarted node never caught up.

**Cause.** A socket beyond the limit was refused before its greeting, so a node or a frontend's own link could not be told from a client.

**Fix.** A place is taken at the first message. A node takes none. A frontend's link is let in beyond the limit, and is known by its socket's address,
which only the same process can have. On a secured cluster a frontend's links for a token still count towards that token's share.

**Cost.** A client beyond the limit is refused after its greeting, and no longer before.

**Tests.** `PlacesTest.clientsAtTheLimitLeaveRoomForTheNodesOwnFrontends` and `NettyNetworkTest.connectionsBeyondTheLimitAreRefusedWithARetryHint`.
