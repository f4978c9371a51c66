# `node salvage` printed too little, and succeeded

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A lost table was made again under its name. Salvage counted up to 442 of its changes, and printed 252. | Each replica gave one table for a name, so the new one hid the lost one. | It reads every table of that name. |
| A bit flipped in a stopped node's journal. Salvage printed 5 of 50 changes. | The sound records behind the damage were ignored. | It prints what it can read, and then fails with `CONFLICT`. |

**Cost.** Salvage reads the journal twice. It also fails so after a torn last write, which looks the same.

**Tests.** `LostTablesTest.aLostTableIsSalvagedWholeThoughAnotherHasItsNameNow`, `ConsentTest.aSalvageSaysThatDamageToTheJournalHidesChanges`.

**Left.** Damage to the very last record leaves no sign. Damage from before the node's return is cut off by its start, as on any disk that has lost data.
