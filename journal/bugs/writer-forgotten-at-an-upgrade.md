# After an upgrade, an HTTP writer was told of a recovery from before its time

**Found by.** A tester.

**How it showed.** A cluster of 0.3.0 had once been recovered by force. A numbered writer that was made later got `WRITER_FORGOTTEN` at its first request after
the upgrade, with 47 of 100 changes saved.

**Cause.** The ids of 0.3.0 have no count of recoveries, and were read as made before the first.

**Fix.** A writer that counts none is taken to know the recoveries that 0.3.0 made, unless its stamp shows that it is older than the log that was kept. Those
records can be told from later ones by their tickets.

A writer that 0.3.0 made in the span that it then gave up is not told. 0.3.0 did not tell it either, and its id cannot be told from a later one.

**Cost.** None for other writers.

**Test.** `LostHistoryTest.anHttpWriterOfAnEarlierReleaseIsNotToldOfThatReleasesPastRecovery`.
