# Status called an unnamed restore healthy for a moment

**Found by** CI: `MovedFolderTest` failed once. A single node's election now comes a second after its start, so the test's polls can meet it.

**Cause.** A shard is held once its leader has applied its first entry, but status counted it as led before that.

**Fix.** A survey also reports a shard whose unapplied log begins an unrecorded restore.

**Test.** `RestoreTest.statusCallsNoCopyAvailableWhileItsLeaderSavesItsFirstEntry`, seen to fail without the fix. **Cost:** none.
