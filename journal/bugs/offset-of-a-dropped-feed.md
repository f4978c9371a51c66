# A Kafka offset of a dropped feed was accepted in the next feed of that name

**Found by** a review, and shown by a tester. A program kept offset 10. The feed was dropped and made anew over another table, and the
program got 20 of its 30 records, with no error.

**Cause.** Offsets began at 0 in every feed, and a fetch names only the topic.

**Fix.** A drop records how many eras of offsets the name has used, and the next feed of that name begins in the era after them: at
10<sup>15</sup>, say. The rule that refuses offsets of a lost history then refuses the old feed's too. Offset 0 stays every feed's beginning.

**Cost.** The catalog keeps a number for each hash of a dropped name, 16,384 at most, so a name that shares its hash with a dropped one
begins high too. A name can be reused about 8,000 times. Kafka's tools overstate the lag until a consumer has read its first record. Feeds
that an earlier release dropped left no record.

**Test.** `ResumingTest.offsetThatAProgramKeptIsRefusedInEveryLaterFeedOfTheName`.
