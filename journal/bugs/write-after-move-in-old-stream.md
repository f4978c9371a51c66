# A write that was sent after a move had returned went to the old stream

**Found by** a tester, with one clock ahead and the catalog's leader paused during the move. Up to 72 of 100 later writes were in the stream that had
given up all its partitions.

**Cause.** The move's stamp came from the fast clock. The moved shards closed it only as the last step of the first attempt, and a failure of that
was ignored. A retry that found the move committed answered at once, and slower shards then stamped new writes below the move.

**Fix.** The moved shards close the stamp before the layout is committed, whichever leader settles it. So it holds for every answer.

**Cost.** Fenced streams wait for one more commit. The command takes as long as before.

**Test.** `MoveStampTest.aWriteAfterTheAnswerFollowsTheMoveThoughTheCatalogsLeaderDiedAsItCommitted`.
