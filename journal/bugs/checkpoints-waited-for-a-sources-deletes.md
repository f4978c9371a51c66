# A source's checkpoints waited for its deletes

**Found by** an independent test, in three forms. The dropped table was a known issue.

**How it showed.**

- Other tables passed the deletes of a `TRUNCATE` only until the next survey. That saw the table's new file, and forced a checkpoint. One change waited 24 s.
- A `TRUNCATE` of 365 partitions stopped all tables for over two minutes. Each partition's sweep ended the one before, and read the whole table again.
- A live row was erased amid such deletes, and the connection broke. The wish to read it again was in no checkpoint, yet the debt counted as paid. Snapshots lacked the row for good.

**Cause.** A checkpoint could not say that a sweep was unfinished, so it either waited or was left out.

**Fix.** The sink's state lists the unfinished sweeps, and every marker gets its checkpoint. Their tables are in `except` meanwhile. One scan serves all sweeps of a table in Braid. A key that is written during the scan is spared, so only a truncated table's own next change has to wait: its old row's delete must precede it, and only the scan can tell whether there is one. A look-up for each key would need a flush of the shard's values each time.

**Cost.** Up to 8 MiB for the spared keys of a scan. A row that returns amid the deletes of a dropped partition gets no delete first.

**Tests.** `SourceTruncationTest.aCheckpointPassesThemAndASuccessorDeletesTheRest`, `theRowsOfSomePartitionsHoldUpNoOtherPartition` and `aRowThatIsWrittenAmidTheDeletesOfACopyStays`.
