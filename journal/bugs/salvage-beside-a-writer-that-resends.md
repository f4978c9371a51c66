# A salvage doubled a named writer's changes, and brought back a source's deleted rows

**Found by** an independent test on real nodes.

**How it showed.** After a salvage a named writer sent its 20 lost changes again, and the table had both. After a source's repair, `put` saved 10 rows that the database had deleted meanwhile, and they stayed for good.

**Cause.** Two remedies put back the same changes, and `put` looks only at what the table has had so far.

**Fix.** A lost file says, for each table, up to which stamp a named writer's mark has moved since the histories parted. Those lines count as doubtful. A source's marks count only for its own tables. `put` refuses salvaged lines for a table that a source writes: a repair deletes only rows that the table has, so no order of the two is right.

**Cost.** A mark does not name its tables, so `put` also asks about other writers' lines in the same shard and time. Lost files of 0.7.0 have no such stamp.

**Tests.** `LostValuesTest.onlyTheChangesUpToANamedWritersLastOneMayBeSentAgain`, `TrimmedSalvageTest.aLineThatANamedWriterMaySendAgainIsNotSavedUnasked`, and `SourceCommandsTest` for the refusal.
