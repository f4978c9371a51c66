# After a restore from folders of two moments, a new table served a lost one's changes

**Found by** an independent test of the operator's tools. The manual asks for copies of one moment, but Braid cannot check that.

**Cause.** Ids moved past those in use only in a new epoch of the catalog, which a restore does not begin. Salvage went by the same test, and printed nothing.

**Fix.** Both go by the restore's branch too.

**Test.** `UnevenBackupTest`, seen to fail without the fix. **Cost:** the first new table or feed after a restore needs every shard.
