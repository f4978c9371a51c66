# A resumed Kafka group skipped in a topic that it had added after the backup

**Found by** an independent test of the fixes.

**How it showed.** After a restore, `group resume` and `group accept-new`, it got none of the records written to that topic since, and no error.

**Cause.** That a group may have lost offsets was stored only when a consumer was refused, and this one was down.

**Fix.** Resuming or moving the group stores it (`KafkaDoubt`). It holds for the topics that the group has by its next commit.

**Cost.** A really new topic among those starts at its oldest record.

**Tests.** `KafkaStartsTest.resumedGroupSkipsNothingInTheTopicsWithWhichItComesBack`. The script passed three times, and its control once.

**Left.** A topic with which a member returns only after that commit, and after `accept-new`, counts as new.
