# Long transactions anywhere in the server kept a source from starting and from copying

**Found by** an independent test, and admitted in the journal.

**How it showed.** With two workers whose transactions of 40 s overlapped, a new source failed for ever with "statement timeout". One long writing transaction, also in another database, held up every copy.

**Cause.** Making the slot had a limit of 30 s, and each try began PostgreSQL's two waits anew. A copy waited until all transactions before its barrier had ended.

**Fix.** Making the slot has no limit. A second connection checks that the server is still at it, and logs the process that it waits for. A copy waits only for the earlier transactions that hold a writer's lock on its table, since they keep that lock until their commit is visible.

**Cost.** A look at `pg_locks` for each chunk, while an earlier transaction runs.

**Test.** `WaitsTest`, and `CopierTest.aLongTransactionHoldsUpOnlyTheCopiesOfTheTablesThatItWrote`.
