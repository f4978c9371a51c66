# A read of the present could wait for as long as writes went on

**Found by** reading, and then shown in the simulation. Kafka's end offsets use such reads.

**How it showed.** In two ways. With one follower in reach but not answering, and the other slower than the leader, a read was not answered while writes went on. And a leader that was applying a backlog answered a read only once it had applied what later reads needed.

**Cause.** Both compared an old read with the newest figure: with what the silent follower had been vouched by now, and with the commit index of the last confirmed round.

**Fix.** Each round keeps what had been vouched when it was asked for, and each read the commit index at which its own round was confirmed.

**What is no bug.** A read waits for a dead follower that was vouched an entry, until the other one has saved that entry. The dead one may have shown it to a reader.

**Cost.** None is known.

**Tests.** `FollowerCommitTest.aReadOfThePresentDoesNotWaitForASilentFollowerThatIsVouchedLaterEntries`, `aReadOfThePresentDoesNotWaitForTheEntriesOfLaterReads` and `aReadOfThePresentOutlastsAVouchedFollowerThatDies`.
