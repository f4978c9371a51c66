# With checkpoints off, a MirrorMaker whose progress had expired copied everything again

Found by a tester. 1,000 records were saved a second time at a restart, where the manual promised an error.

**Cause.** MirrorMaker reads `mm2-offsets` from a source too, where losing it is harmless. Braid took itself for a source unless the topic for checkpoints
existed, and it never does if those are off. An alias with a dot escaped as well.

**Fix.** Braid refuses unless it has signs of being only a source: the topic of offset syncs, and no topic with the other cluster's alias in front.

**Open.** This still goes by names, since a table has nowhere to note what was written to it. A mirror into Braid escapes only if it also keeps topics' names, moves
the offset syncs to the target, and has neither checkpoints nor heartbeats towards its source. A real one with those settings copied its 1,000 records again. Its topics then have the same names as
those of a mirror from Braid, so refusing it would stop every such mirror with default settings. Counting the partitions that have had progress would catch more, but is one more guess, and was not built.
And a restart is refused, not made possible: that needs compaction, a new feature.

**Cost.** A mirror from Braid that has turned off or moved its offset syncs must also turn off the heartbeats towards Braid. The error says so.

**Tests.** `MirrorMakerTest.intoBraidItStopsRatherThanCopyAgainOnceRetentionHasTakenItsProgress`, without checkpoints. The known issue `mirror-that-keeps-names-copies-again` shows what is open.

**Since 0.6.0.** [Pinned tables](../pinned-tables.md) says what changed. What remains is a limit in the manual, and no known issue.
