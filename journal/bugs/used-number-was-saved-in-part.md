# An HTTP write under a used number is saved in part, and did not say so

**Found by** a tester (`library/04`).

**How it showed.** A final 409 named a number that the client had never sent, and 12 of 20 changes were saved.

**Cause.** Each shard judges the number alone, and one that the first body did not touch has never seen it.

**Fix.** The refusal names the client's number, and says that a part may be saved. That part was still saved. To prevent it, every numbered request would have to pass one shard first, or all,
and so would fail with a shard that it does not write to. That was not built: it takes a client that breaks the rule on numbers.

**Cost.** None.

**Test.** `WritingTest.aNumberedRequestIsSavedOnceThroughAnyNodes` for the message.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.

## The part is no longer saved

It is enough to ask the shards that the request writes to. If none of them would refuse it, it is saved whole.

**Fix.** A numbered request of several parts first has each part's number and checksum checked by its shard's leader (`CheckNumber`). A refusal by number stays true, so the check needs no entry. It also covers a shard that has forgotten the writer.

**Cost.** A round trip, which passes no proxy, for each part of such a request. While one of its shards has no leader, the others now save nothing of it.

**Test.** `UsedNumberTest`, with the same number and a lower one. The first was expected to fail.

**What is left.** Two requests of one writer that are under way together can both pass the check, and the 409 then says that a part may be saved. The manual forbids that.
