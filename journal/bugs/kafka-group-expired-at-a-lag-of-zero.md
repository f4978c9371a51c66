# A Kafka group expired while its lag was 0

**Found by** independent tests (upgrade/02, and a later one of restores).

**How it showed.** librdkafka commits nothing for a quiet partition. 1,000 records came there and expired, with a known lag of 0 and a silent doctor. Likewise, the doctor missed a stopped group that had no offsets.

**Cause.** A status listed only partitions with an offset or a member.

**Fix.** The group's record says when its members got each topic. A partition without an offset lags by the records since. The first fix also counted a topic that the group had left without an offset, and an independent test got a false alarm. Such a topic is now marked, and left out. A stopped group shows all partitions of its topics.

**Cost.** One more count for each such partition. Until a group of an earlier release is next stored, its lag there is unknown.

**Tests.** `KafkaStartsTest.partitionWithoutACommitLagsByWhatCameSinceTheGroupGotIt`, `LostGroupsTest.theDoctorNamesAStoppedKafkaGroupThatHasNoOffsets`. upgrade/02 passed three times, and its control once.

**Left.** A group that has only ever used `assign()` shows the partitions that it has committed, since it may want no others.
