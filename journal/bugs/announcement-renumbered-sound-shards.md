# An announcement voided the offsets of sound shards, and its preview hid that

**Found by** an independent test of backups. One replica set of two restarted. `recover --restored` gave every record of the other a new Kafka offset.

**Cause.** A shard that noticed no copy counts as restored at its own last cold start, which may be the founding. The preview showed the latest of all shards' points.

**Fix.** The preview uses the record's rule, and shows the earliest. Where some shards have restarted, one that has run since its log began is spared: disks that go back must start anew.

**Test.** `AnnouncementTest`.

**Shards with an earlier cold start** [may have been rolled back](../lookalikes.md), and comparing stamps would be a guess by clocks. Only the operator knows, and now says it with `--shards`. Held shards always count, and one that was
forgotten can be announced later. Without the option the command means all shards: to spare those that are not held would hide a restore of files on some nodes and of blocks on the rest. The test is `AnnouncedShardsTest`.

The script passed three times, and its control once.
