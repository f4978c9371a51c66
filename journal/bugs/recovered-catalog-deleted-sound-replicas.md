# After a recovery of the catalog from an old copy, nodes deleted sound replicas

Found by a review, and shown on real nodes.

**How it showed.** The catalog was recovered from a founder that had missed a move of six shards. Their three nodes started, and each
deleted all six as "moved away". `recover all` then started them empty: 0 of 314 changes, and no error.

**Cause.** One copy of the catalog was taken as proof that other nodes held a shard. A recovery looked for logs only on the nodes that
it named, and for newer copies only on those that its own copy knew.

**Fix.**
- A replica that the catalog does not name goes only once a leader among the named nodes is in touch, and is at least as far (`ReplicaDisposer`).
- A leader that the catalog does not know of reports where its shard is (`ShardFinder`).
- A recovery takes the best log of any node.
- A node without a current catalog fetches a newer copy from whoever polls it, and a recovery surveys again when its copy names further nodes.
- If the shards were recovered empty meanwhile, their real holders stop and keep their data, until an operator gives it up.

**Cost.** One survey of a shard's nodes before a replica is dropped. While a shard has no leader, its former nodes keep their copies.

**Tests.** In `TwoHistoriesTest`: `aCatalogThatMissedAMoveFindsTheShardsAndDeletesNone`, `aRecoveryTakesALogFromNodesThatTheCatalogDoesNotName`,
`aRecoveryTakesTheCatalogOfRunningNodesThatItsOwnCopyLacks` and `replicasThatNoRecoveryKnewOfAreKeptUntilAnOperatorGivesThemUp`.
