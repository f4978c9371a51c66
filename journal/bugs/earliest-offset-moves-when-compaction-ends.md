# The earliest offset moved past replaced records when a compaction ended

**Found by** the simulation, with seed 730332 on the commit "Keep the test's full leader from lending its shards". The seed no longer takes that path.

**How it showed.** The earliest offset went from 1 to 17 under an endless retention. Each of those 17 records had a later one of its key in the history, so no value was lost. But a consumer among those offsets was refused.

**Cause.** The topic had gone from `compact` to `delete`. `CompactionEndings` found no row left before the trim, and gave the values up. From then on the partition began where its history did.

**Fix.** The values stay for as long as a partition begins before its history, whether or not a row lies there.

**Cost.** Such a topic keeps its latest values as long as one with a compacted record does.

**Test.** `TopicSettingChangesTest.offsetsOfReplacedRecordsOutlastTheEndOfCompaction`.
