# A host that was added later had an admin token that was neither listed nor revoked

**Found by.** A tester.

**How it showed.** `first.token` had been put away before `security init` added a host. After `token revoke first`, the new file
still made admin tokens through that host. The host also refused the true first token.

**Cause.** `init` silently made a new token. Each node took the one in its own folder, and the catalog's leader knew only its own.

**Fix.** Each node records its first token's hash in the catalog, in place of the one that it had before. All nodes accept and list those of
all members, and a revocation ends them all. `init` says when it makes another.

**Cost.** A small record for each node. A first token that is replaced works until the last node that had it has restarted or is removed.

**Test.** `LaggingNodeTest.aHostsOwnFirstTokenIsListedAndEndsWithTheOthers`.
