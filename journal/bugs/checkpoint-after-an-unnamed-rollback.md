# A checkpoint vouched for changes that a rollback had taken

**Found by** reading the journal's own list of what remained.

**How it showed.** All disks were rolled back without a word, between a named writer's acknowledged changes and its next checkpoint. The checkpoint was saved, so the changes were never sent again.

**Cause.** Only the next batch for the same shard, or a lost checkpoint, showed the rollback.

**Fix.** A rollback ends every link. So before its first checkpoint on each link, the library asks over that link whether the shards still have its last acknowledgements.

**Cost.** None while links last. After a new link, one request for each shard written since the last checkpoint.

**Test.** `NamesAfterLossesTest.noCheckpointVouchesForChangesThatAnUnnamedRollbackTook`.
