# An announcement spared a shard with two rolled-back disks

**Found by** reading, as a lead, and then shown in the simulation.

**How it showed.** Two disks of a shard were rolled back while the third node ran on, cut off and behind. A write was lost. `recover --restored` recorded only other shards, so this one's Kafka offsets named other records with no error.

**Cause.** Only a start of all voters was on record. A shard without one since its founding, or since its last restore, counted as sound.

**Fix.** A trusted majority has every commit, so a commit can be lost only in an election whose voters have mostly restarted. The term's first entry now says so. An announcement covers the last such election that has no record, unless an earlier cold start covers it.

**Cost.** A field in that entry and in checkpoints. An announcement without `--shards` also covers a shard of which two nodes have merely restarted together.

**Test.** `AnnouncedShardsTest.oneWithTwoRolledBackDisksCounts`. Both of its cases failed before.
