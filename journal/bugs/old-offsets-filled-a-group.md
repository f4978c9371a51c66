# The offsets of dropped feeds filled a Kafka group

**Found by** a review.

**How it showed.** A group that read many short-lived feeds reached its 1 MiB, and every commit then failed.

**Cause.** Those offsets were kept, because they send the group to the beginning of a later feed of the same name. Without them it would skip.

**Fix.** Each time that a group's record has grown by 256 KiB, its coordinator asks the catalog which topics are gone. Their offsets give way to a Bloom filter of
their names, of 64 KiB, and a topic that matches starts at 0.

**Cost.** That commit waits for the lookups. A false match, about one in 6,000 after 20,000 names, starts a group at 0 in a topic that is new to it, or gives
the error if that has expired. Deleting offsets does not take a name out of the filter.

**Test.** `KafkaStartsTest.offsetsOfDroppedFeedsMakeRoomAndTheirSuccessorsStillStartAtTheBeginning`.
