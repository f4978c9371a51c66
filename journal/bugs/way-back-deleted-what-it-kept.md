# The manual's way back for some shards deleted the history that it was to keep

**Found by** a tester, in the first form of that way.

**How it showed.** Of 100 writes, 62 to 80 were left, and the cluster was healthy.

**Cause.** The way back used `accept-recovery`, which gives up every left-out replica. That took shards which the message had not named yet, and those whose other history had meanwhile been copied to further nodes.

**Fix.** Going back has its own word, `go-back`. It gives up a replica only once its shard has been recovered from a log of the same era that has come as far. For any other the node stops again, with a message that names
the present holders. On real nodes the way then took two rounds, and kept 200 of 200 changes, after a recovery of 0.4.0 and after one of this release.

**Cost.** It may take several rounds.

**Test.** `OldRecoveriesTest.aWordThatIsGivenToGoBackDeletesNoOtherShard` and `TwoHistoriesTest.theWayBackForSomeShardsKeepsTheOthers`.
The first fails if `go-back` gives up all, as the old word did. It passed if the word was ignored, so it now also demands that no node stops after the last round. Both fail then.
