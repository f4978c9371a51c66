# An upgraded cluster ignored the retention in its last node's file

**Found by.** A tester.

**How it showed.** Of four nodes of 0.3.0, one had a retention of 7 days in its file and the others 1 hour. It was started last, and the cluster kept 1 hour for good.
Started first, it gave 7 days.

**Cause.** The cluster adopts its settings once a majority of each shard has told its file, so that a dead node does not stop trimming. After that it
followed only the least of all files.

**Fix.** When a member tells its file for the first time, the same change of the catalog raises the settings to it, unless a command has set them.

**Cost.** None. Until that node is back, the others trim by their own files, as 0.3.0 did.

**Test.** `SettingsTest.theFileOfTheLastNodeToBeUpgradedCountsToo`.
