# A feed whose drop a recovered catalog had lost could never be read

**Found by** a review of what else such a catalog can lose. The feed was listed again, but its streams gave nothing and no error.

**Cause.** A shard that removes a dropped feed's fences notes the feed's id, and holds every merger of such a feed. Nothing took an id out of that note. It has runs of ids, so
it could also cover a new feed, if the lost history's ids had leapt further than the present one's.

**Fix.** The sweep that removes fences also takes out the feeds that a current catalog has. It gives their streams merged fences, so a merger that has missed a move
still waits. The feed is not dropped again, since a run of ids does not prove a drop. New ids begin above all that the shards have noted.

**Cost.** One field more in a message. The feed comes back without its groups.

**Tests.** `LostFactsTest.aFeedWhoseDropWasLostCanBeReadAndMoved` and `aNewFeedIsNotTakenForOneThatALostHistoryHasDropped`.
