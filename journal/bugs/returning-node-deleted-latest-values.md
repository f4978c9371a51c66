# A returning node deleted the latest values that a recovery had lost

**Found by** an independent test on real nodes, for a table with `--keep latest`, for a compacted topic, and for `salvage --all`.

**How it showed.** Retention had trimmed the table's history when a forced recovery gave its nodes up. They came back, wrote no lost file, and deleted 164 of 300 values. `salvage --all` printed 1 of 201 and succeeded.

**Cause.** Salvage knew only history and the log. It did not apply a replica's erasures either.

**Fix.** `ShardHoldings` says what a replica holds: values as far as a table is trimmed, then history, then the log, all as the erasures leave them. The comparison, lost files and `--all` ask it. A replica that was still copying a merged file gives the files that it replaces, and says that it may lack some. A shard that starts empty is noted in the catalog, and its tables have no snapshot until they are declared complete.

**Cost.** A lost file can be as large as the table, and its replica stays set aside until there is room. Deletes that had left both history and values are gone, and the command says so.

**Tests.** `LostValuesTest`. Half of the `RivalHistories` runs now have a table of which only values are left, and fail on the old code.
