# A new kafka-go group was stopped though it had read every record

**Found by** an independent test on real processes.

**How it showed.** On a topic that was being trimmed, a new group with a `CommitInterval` of 10 s got `TOPIC_AUTHORIZATION_FAILED` at its first commit. No release had it.

**Cause.** The new check of first commits asked only whether the start was still kept. The oldest record is the next to expire.

**Fix.** A first commit passes if the client was sent all from its start to there.

**Cost.** One more request at a first commit. [Two groups with one client id](group-at-the-end-was-stopped-for-another.md) needed more.

**Test.** `KafkaHeadStartTest.memberThatWasSentEveryRecordMayCommitThoughItsStartHasExpired`.
