# An HTTP client that hung up during its token's check ended the node

**Found by** an independent test of the request boundary, first unprovoked in a recorded run. It is a regression of that boundary, and needs no valid token.

**Cause.** Reading on from a half-closed socket makes Netty raise an `UncheckedIOException`. The frontends passed only a plain `IOException`
for the socket's, and the boundary took the rest for a failed disk.

**Fix.** `Sockets.isOtherSidesFault`, which both frontends use, knows both of Netty's wrappers. No frontend's pipeline touches a disk.

**Test.** `SocketsTest`, seen to fail without the fix. The script passed once with a valid token, and once with a stranger's. **Cost:** none.
