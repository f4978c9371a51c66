# A new group that starts after a stamp needed every shard of its feed

**Found by** a reading of [an earlier fix](group-went-back-and-skipped.md), which caused it. It was in no release.

**How it showed.** With one shard down, a worker with `Start.afterStamp` could not make its group, though its stream lay elsewhere. Other starts ask all shards anyway.

**Cause.** The answer waited until the feed's shards had closed the group's stamp. That bounds where a lost group is made anew, which only a start that moves with time needs.

**Fix.** `Located.isGiven` says that the client named the stamp, and such a group does not wait.

**Cost.** One more field in a group's stored start. A client of 0.6.0 does not set it, and still needs all shards.

**Test.** Two cases of `NewGroupsTest` failed without the fix. On six real nodes the join failed before, and now gets its changes.
