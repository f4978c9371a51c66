# An announcement voided the offsets of sound shards, and its preview hid that

**Found by** an independent test of backups. One replica set of two restarted. `recover --restored` gave every record of the other a new Kafka offset.

**Cause.** A shard that noticed no copy counts as restored at its own last cold start, which may be the founding. The preview showed the latest of all shards' points.

**Fix.** The preview uses the record's rule, and shows the earliest. Where some shards have restarted, one that has run since its log began is spared: disks that go back must start anew.

**Test.** `AnnouncementTest`.

**Left.** Shards with an earlier cold start still count, since they [may have been rolled back](../lookalikes.md). Comparing stamps would be a guess by clocks.

The script passed three times, and its control once.
