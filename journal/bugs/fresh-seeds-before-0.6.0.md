# What fresh seeds found before 0.6.0

**Found by** `./braid simulate --runs 1 --seed N`, and traced by replaying each build's jar with printing in one or two classes. Each test below was seen to fail before its fix, but for the one that is marked.

## Salvage named the wrong table (2400371 at 4c6e8a3a; 2400641 and 2200886 at b3762a63)

**Cause.** Two parts of a cluster were each recovered, and their catalogs gave one id to two tables. A node without a replica of the catalog trusted every id that the cluster's catalog had
at the cluster's recovery. That says nothing of a recovery which the cluster never heard of.

**Fix.** An id is trusted only up to the highest that has a change in the part of a log which both histories share. Other tables are shown as `#7`. Doubting only the logs of unknown eras was
the first idea, but a shard that kept its majority follows the rival catalog with no new era. The price is that such a folder no longer names a table whose first change there was lost.

The first fix also counted the replicas that were not left out. Seed 2401956 showed that one of them can be a fresh copy. Only random runs cover that.

**Test.** `SalvagedNamesTest`.

## A group passed a hand-off on top of lost changes (2300721 at b3762a63)

**Cause.** A worker reported the cursor from its database as done when it opened the stream. That cursor was of a lost history, and lay beyond a hand-off of the new one. The receivers
went on 200 ms before the giver's read was refused.

**Fix.** An own cursor is reported once the stream has given a batch, which it does as soon as a node accepts the cursor. A check by the coordinator would have let one shard's outage fail all of a worker's reports.

**Test.** `WorkersOfALostHistoryTest`.

## A worker ended with `INVALID_ARGUMENT` (2000608 at b3762a63)

**Cause.** A rollback took back a resize but not the worker's membership, so it reported on a stream that the group lacked. It is now fenced, and joins anew. The test, in the same class, sends that report by hand.

## `CURSOR_UNSAFE` for a safe cursor (523042 at 1273e98a)

**Cause.** An HTTP page, or a read of lines without `progress`, moves on without telling its client. It had so come into a history that was then lost, and passed on the refusal of a cursor that the client never had.
The first guess, a shared flow that ends all its readers, was wrong.

**Fix.** The frontend asks about the last cursor that it gave, and tells the client to resume unless that one is unsafe. Reads in a group do not have this.

**Test.** `HttpUnsafeCursorTest`.

## A needless `CURSOR_EXPIRED` (710253; 2000294 at 4c6e8a3a)

**Cause.** Not a swallowed failure or a timeout, as was guessed. One full disk and one absent voter stalled the shard, and a trim on full disks made no note at all.

**Fix.** Such a trim now reads what will go and proposes the note, but does not wait for its commit. The next note builds on the proposed one, and what a full disk has kept out of history is read from memory.

**Left.** A reader that comes before the note is saved, or after a crash has lost it, is still refused.

**Test.** `ExpiryTest.norIfItIsTrimmedOnFullDisks`, written after the fix from the story that had been expected to fail. That one now loses the note in a power cut.

## A sarama group stood still after a restore, with no error (2202040 at a61d343c)

**Cause.** The backup had the membership, so the member's heartbeats were accepted. A member that has not joined since the safe point was left to learn of the loss from its fetches, whose errors
sarama only logs. The heartbeat's check looks at the stored offsets, which had gone back to sound ones. sarama 1.22 did the same on a real node.

**Fix.** A group with a member that may hide the errors of fetches must always join again, and that join is refused. The price is that error also for such a group that lost nothing.
To spare it, the node that refuses a fetch would have to tell the coordinator, but a fetch names no group.

**Test.** `KafkaLossesTest.saramaMemberThatKeptItsPlaceThroughARestoreIsToldAndThenGoesOn`.
