# A `TRUNCATE` held up all of a source's tables

**Found by** an independent test.

**How it showed.** A row of another table waited for all 50,000 deletes.

**Cause.** The capture's thread read the table's snapshot and wrote a delete for each row before it took the next message.

**Fix.** `Deletions` writes them a millisecond at a time, between the other tables' changes. They end before their own table's next change, so a row that is inserted again follows its delete.
No checkpoint passes them, so a successor meets the `TRUNCATE` again. It must not write at once: the shards have later positions by then, and would drop its deletes as repeats. It waits until it has passed the highest of those.

Recording the sweep in the checkpoint, and skipping the keys that were written again, would never hold anything up. It was not built, since a reader would get a second create of a key with no delete between.

**Cost.** None was measured. It takes effect with `cluster upgrade`.

**Open.** A write to the truncated table still waits for the deletes, and the stream behind it. So does a dropped table, whose checkpoint must be saved first.

**Test.** `SourceTruncationTest`.
