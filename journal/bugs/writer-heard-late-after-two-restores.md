# A writer heard late of its loss, after two restores had given a number twice

**Found by** the simulation, with seed 89001080.

**How it showed.** The writer knew a shard as the lower half of a split, and had lost a write in the upper half. After the second restore that number stood for a shard with both halves. A write to the lower half succeeded, and the error came only with the next one to the upper.

**Cause.** A session named its shard's beginning only if the writer had left another shard in the same slots. So the new shard took the batch of a session that had been opened to the old one. That is also why pausing such a session had not helped.

**Fix.** A session to any shard that a move has made always names its beginning. If that has changed, it waits until the writer has the new shards, and checks the earlier writes in all slots that the number now has.

**Cost.** With moves, a few bytes on each batch, and one more round trip for each session after a restore or a recovery.

**Test.** `WritersAcrossMovesTest.aWriterHearsOfItsLossAtItsNextWriteThoughTwoRestoresGaveANumberTwice`.
