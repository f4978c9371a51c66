# One Kafka consumer of a wide feed stalled all tables

**Found by** a tester of the core (t-core/02).

**How it showed.** One kcat read 1,000 tables in 4,096 streams. There were 23 to 44 elections, and another table's write waited up to 6.8 s.

**Cause.** Each search for an offset walked all tables and decoded the feed's record, and thousands ran in one turn of the loop. With those paced, 28 and 47 elections were left.
A profile showed the rest: a shard counted the ends of all its streams in one task.

**Fix.** `SearchPacer` spreads both over turns, for feeds of 32 tables or more. The catalog keeps feeds' records decoded, and a union of partitions no longer builds a tree.

**Cost.** A node begins about 1,000 searches a second in a feed of 1,000 tables, and such a feed's high watermarks can be seconds old. The read is no faster.

**Test.** `WideFeedTest.theOffsetsOfAFeedOfManyTablesAreFoundInManyTurns`: the most allocated in a millisecond fell from 90 MB to 3 MB. No test pins the pacing of the ends.
The script passed 2 of 2, with no election and waits of 0.3 s. Under the profiler there were still 5 elections, and a wait of 0.4 s. The control was not run.
