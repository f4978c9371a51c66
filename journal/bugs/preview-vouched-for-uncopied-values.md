# A recovery lost latest values from before the time that its preview vouched for

**Found by** an independent test on real nodes.

**How it showed.** A node had the whole log, and was still copying files of latest values when the other two died. The preview called its log certain up to a time after all 400 writes, and all were lost. The returning nodes then deleted the last copies.

**Cause.** The preview and the comparison of a returning replica both went by logs alone. A replica whose whole log had been kept was not even compared.

**Fix.** The preview says if a survivor lacks files, and of equal logs prefers one that does not. A returning replica with latest values is always compared. It hears which tables' values the shard has lost, and saves its own. Those lines have no term, so `put` does not take them for changes that the table has had.

**Cost.** A returning replica stays set aside while the shard's leader lacks a file. Both need cluster version 9. A survivor that has just started is named too, until it has checked its files.

**Tests.** `LostValuesTest.valuesThatTheSurvivorWasStillCopyingAreNamedInThePreviewAndSaved`, `RecoveryReportTest`.
