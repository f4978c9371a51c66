# An HTTP write under a used number is saved in part, and did not say so

**Found by** a tester (`library/04`).

**How it showed.** A final 409 named a number that the client had never sent, and 12 of 20 changes were saved.

**Cause.** Each shard judges the number alone, and one that the first body did not touch has never seen it.

**Fix.** The refusal names the client's number, and says that a part may be saved. That part is still saved. To prevent it, every numbered request would have to pass one shard first, or all,
and so would fail with a shard that it does not write to. That was not built: it takes a client that breaks the rule on numbers.

**Cost.** None.

**Test.** `WritingTest.aNumberedRequestIsSavedOnceThroughAnyNodes` for the message. `UsedNumberTest` is expected to fail.

**Seen.** Each of the tester's scripts passed 3 of 3, and its control once.
