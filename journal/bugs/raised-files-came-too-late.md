# Every file asked for a longer retention, and the first nodes to start trimmed by the old one

**Found by** a tester.

**How it showed.** Six nodes were stopped, and all files were raised from 16 s to 7 days. Three nodes started 12 s before the others.
Status then showed 7 days, and about 300 of 600 changes were left.

**Cause.** The cluster follows the files only once all nodes have told theirs. Until then the old retention was in force.

**Fix.** Unless a command has set the settings, a leader whose own file keeps more trims only once it has found running nodes whose
files would keep the cluster from following. While all running nodes ask for more, nothing is trimmed.

**Cost.** If the only node with the shorter file is down, trims wait until it is back or removed, or until `braid cluster set` is used.
There are two new messages, which only a node whose file differs sends.

**Test.** `ClusterRetentionTest.theFirstNodesToStartWithRaisedFilesKeepAllUntilTheOthersHaveStarted`.
