# The earliest offset moves past replaced records when a compaction ends (open)

**Found by** the simulation, with seed 730332 on the commit "Keep the test's full leader from lending its shards". The seed no longer takes that path, but the code is the same. The run has no restore or recovery, so the renumbering had no part in it.

**How it showed.** "A compacted partition begins late": the earliest offset went from 1 to 17 under an endless retention. Each of those 17 records had a later one of its key in the history, so no value was lost.

**Cause.** The topic had gone from `compact` to `delete`. `CompactionEndings` found no row left before the trim, and ended the compaction. From then on the partition begins where its history does. A consumer that was still among those offsets should then be out of range needlessly, which was not tried.

**Not fixed.** The manual does not say where such a partition begins, so the checker was left as it is.
