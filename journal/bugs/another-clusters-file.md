# A command failed for the settings file of another local cluster

**Found by.** A tester.

**How it showed.** With two local clusters, one with a misspelt setting, `cluster status` of the sound one failed. In CI that failed
`AdminCommandsTest` now and then.

**Cause.** `LocalCluster.runningAt` parsed the file of every cluster that had a process on the machine.

**Fix.** A cluster whose files cannot be read is not the one looked for. This also covers one that is being deleted, or is another
user's.

**Cost.** None.

**Test.** `OtherClustersTest`.
