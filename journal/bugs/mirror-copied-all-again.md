# With checkpoints off, a MirrorMaker whose progress had expired copied everything again

Found by a tester. 1,000 records were saved a second time at a restart, where the manual promised an error.

**Cause.** MirrorMaker reads `mm2-offsets` from a source too, where losing it is harmless. Braid took itself for a source unless the topic for checkpoints
existed, and it never does if those are off. An alias with a dot escaped as well.

**Fix.** Braid refuses unless it has signs of being only a source: the topic of offset syncs, and no topic with the other cluster's alias in front.

**Left.** This still goes by names, since a table has nowhere to note what was written to it. A mirror into Braid escapes only if it also keeps topics' names, moves
the offset syncs to the target, and has neither checkpoints nor heartbeats. And a restart is refused, not made possible: that needs compaction, a new feature.

**Cost.** A mirror from Braid that has turned off or moved its offset syncs must also turn off the heartbeats towards Braid. The error says so.

**Test.** `MirrorMakerTest.intoBraidItStopsRatherThanCopyAgainOnceRetentionHasTakenItsProgress`, without checkpoints.
