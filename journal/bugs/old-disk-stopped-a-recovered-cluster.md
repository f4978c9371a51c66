# After a power cut, one old disk kept a recovered cluster down for good

**Found by** looking for other forms of [two rival recoveries that waited for each other](rival-recoveries-wait-for-each-other.md).

**How it showed.** A cluster with latest values had been recovered by force, and had grown back. All nodes lost power, and one returned with a disk from before the recovery. Neither the shard nor the catalog had a leader again.

**Cause.** The other two needed that node's vote, and it gives up its old replica only after a comparison. They refused that, since they seemed to lack files of latest values. An entry had replaced those files, and they were deleted. But a restarted replica applies only what its journal says was committed, which was not that last entry.

**Fix.** A replica lacks files only if those of its whole log are missing too, and the comparison goes by that log. It also asks a node that has its files, if there is one. The preview of a recovery no longer takes such a survivor for one that is still copying.

**Cost.** None.

**Test.** `LeftOutVoterTest`.
