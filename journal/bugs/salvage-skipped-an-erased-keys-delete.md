# A salvage skipped the lost delete of an erased key

**Found by** an independent test. A recovery lost a customer's delete, the key was erased, and the lost changes were salvaged. Readers that had the customer kept her.

**Cause.** `put` skipped every line of an erased key. An erasure saves no change, so nothing else told those readers.

**Fix.** A delete is saved, with no headers but its id. It is still skipped if the key has a newer change, which those readers get instead.

**Cost.** Such a delete can now be doubtful like any other line, and then `put` asks.

**Test.** `TrimmedSalvageTest.theLostDeleteOfAnErasedKeyIsSavedOnceWithoutItsHeadersUnlessTheKeyIsBack`.
