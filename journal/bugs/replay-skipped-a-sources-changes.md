# A reconnect skipped changes of a transaction that was sent again

**Found by** an independent test.

**How it showed.** A job wrote 500 rows to a new table, the source published that table, and the job wrote 300,000 rows to an old one. A reconnect or a crash while the source read this lost exactly 500 of the old table's rows, in silence.

**Cause.** A change's index was a count of its transaction's messages. Whether pgoutput sends a row from before its table was published depends on the sender's cache. The second sender left the 500 out, so later indexes fell, and new changes were dropped as repeats.

**Fix.** The index comes from the row's own record in the log. Rows from before the marker at which a newly published table's copy begins are left to that copy. A checkpoint is saved only at a commit that every sender will send. See [the design](../what-a-source-can-prove.md).

**Cost.** The numbering changes at the first marker after `braid cluster upgrade`, since a node of 0.7.0 can take the source over until then. The bug stays until that step.

**Test.** `ReplayTest`, and the step `NEW_TABLE_IN_A_LONG_TRANSACTION` of `SourceModelTest`.
