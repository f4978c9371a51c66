# A newer folder that was named with a restore's backups brought back what the restore gave up

**Found by** a review. A second reader showed that the proof of "no fix" was incomplete.

**How it showed.** The operator restored two nodes, forgot the third, and named all three. The third won the elections, and all its changes were back.

**Cause.** The longest log wins, and nothing asked whether the disks could be of one moment.

**Fix.** A commit is on two disks before anyone knows of it. So a named replica that knows of a commit which every other voter's log lacks is not of their moment. Its node stops with `CONFLICT` before that replica votes or stands (`TermInquiry`).
Either it is newer or a disk in the backup was old, and the operator says which: by restoring again, or with `node restore --keep-newer`.

The second reader's rule, a cold start that both others lack, would miss a snapshot of running nodes. A tolerance in seconds would be a guess by clocks.

**Cost.** Snapshots of busy nodes that were not taken at one moment, as the manual demands, now need `--keep-newer`. Mending the one folder takes a restart of all nodes, since the others have heard of its commits.

**Test.** `UnevenBackupsTest`, in place of an expected failure of `LookalikesTest`.

**Left.** [Two newer folders of one shard](two-newer-folders-among-backups.md), or one beside an empty folder, are noticed only in part. A single later entry may be an uncommitted one of the backup.
