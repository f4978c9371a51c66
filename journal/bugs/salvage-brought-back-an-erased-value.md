# A salvage saved a value from before its key's erasure

**Found by** an independent test on real nodes.

**How it showed.** A key was erased after the recovery that had lost one of its writes. `put` saved that write without a question.

**Cause.** `put` compared lines only with the table's changes, and an erasure saves none.

**Fix.** `put` asks for the table's erasures. It skips the lines of a key that was erased since the histories parted, whatever the options, and names the key.

**Cost.** With `--all` that point may be unknown, and a line from after an erasure is then skipped too. It needs cluster version 9, and an erasure that is still on record.

**Test.** `TrimmedSalvageTest.aKeyThatHasBeenErasedSinceStaysErased`.
