# A Kafka consumer was refused a sound offset after its feed was made anew

**Found by** a tester. A group read on through a feed that was dropped and created again. Later one member took over a partition that it had
last read in the old feed, and got `TOPIC_AUTHORIZATION_FAILED` at the group's committed offset.

**Cause.** A connection remembered the feed in which it had fetched each partition, and took every later offset but 0 to be of that feed.

**Fix.** [An offset now shows its feed](offset-of-a-dropped-feed.md), so that guess is gone.

**Cost.** None of its own.

**Test.** `ResumingTest.connectionThatOnceReadADroppedFeedTakesASoundOffsetOfTheNewOne`.
