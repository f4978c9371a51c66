# The rule for a salvage lost the writes of an earlier recovery

**Found by** a tester of the operator's tools. Two recoveries gave up different nodes. The manual said to take each shard from the one folder with the highest
last term, so the ten writes that only the first recovery had lost were deleted.

**Cause.** The rule is Raft's, and holds only within one era. The command did not show the era.

**Fix.** `node salvage` shows each log's era, and states the rule: one folder for each era.

**Cost.** Two eras' folders can list the same change, as of a lost table. `put` then finds the key changed, and asks for `--outdated`.

**Test.** `SalvageCommandTest.foldersThatDifferentRecoveriesLeftOutAreOfDifferentEras`.
