# A small table's stream stalled with a shard that never had any of it

**Found by** an independent test of the core. It is in 0.6.0 too.

**How it showed.** A table of one partition lay in shard 1. When shard 4 lost its majority, its stream and its Kafka topic gave nothing.

**Cause.** A merger waits for its stream's home, and `Feed.create` chose the middle shard of the stream's slots, whether or not a partition lay there.

**Fix.** The home is the middlemost shard with a partition of the stream, for prefix feeds too.

**Left.** A home holds fences and is part of every cursor's epoch, so it never moves. Feeds that earlier releases made keep theirs, and so does a stream that has given its home's partitions away. The manual says that a stream needs its home.

**Cost.** None.

**Test.** `FeedTest.aStreamThatHasPartitionsIsAtHomeWithOneOfThem` failed without the fix. The tester's script passed once.
For a stream that gave its partitions away, `KnownIssuesTest.aStreamNeedsNoHomeShardThatHoldsNoneOfItsPartitions` is expected to fail.

**Later: streams without partitions.** The next tester found that they still got the middle shard of their slots, or after a resize any shard. No group could be made while that shard was down.
Now they get a shard of the feed, or after a resize the home of an older stream. Feeds that exist keep their homes. `FeedTest` and
`NewGroupsTest.aGroupOfASmallFeedNeedsNoShardForItsEmptyStreams` failed without the fix, and the tester's script passed once.
