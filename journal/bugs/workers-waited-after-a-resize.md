# After a resize without room, workers waited with no error

**Found by** two testers, in the fix that lets groups follow a resize.

**How it showed.** If a resize took the groups beyond a third of the heap, the library's workers of the last ones got neither changes nor an error. And once a resize had
taken them beyond a tenth, a Kafka group of another topic could not rejoin: librdkafka got no record, and no log had a line.

**Cause.** The refused write was the coordinator's own. A worker that only listens was answered as ever, and one that committed was told to retry, for good. A shard's 6 MiB
had the same effect. A Kafka group shrinks when its members leave, and its growth was weighed with what the resize had taken.

**Fix.** While a group has no room for its feed's new streams, each request of a worker but its leave gets `TOO_LARGE`, with the limit that was met. Once their sessions have ended, the
group can be shown and dropped. A Kafka group's growth is weighed with Kafka groups only, and a refusal of its assignment is logged.

Such a resize also caused elections, since the work on groups was spread over turns by their sizes before it. It now goes by their feeds' streams. No test shows that.

**Cost.** Such workers must be started again when there is room. All groups together can weigh 43% of the heap, where it was 33%.

**Test.** `braid.group.MemoryTest`: `aWorkerWhoseGroupHasNoRoomForAResizeIsToldAndTheGroupGoesOnOnceThereIsRoom` and `aKafkaGroupCanGrowBackAfterAResizeHasTakenTheRoom`.
