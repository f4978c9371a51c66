# Progress records still overtook their changes in a feed of 0.7.0

**Found by** the author of [the first fix](progress-overtook-its-changes.md), which only refused new feeds of several streams.

**Fix.** The catalog's leader resizes each such feed to one stream, once it knows the progress table.

Listing the feed's tables in `except` would have mended Kafka consumers too, but one old feed would then have stopped every team that waits for a record.
Leaving the records out of such a feed would have shifted its topic's offsets.

**Cost.** A group on such a feed has one worker from then on. A team that needs more makes a feed without the progress table before it upgrades.

**Open.** A Kafka topic keeps its first partitions. Records from before the resize stay in their streams.

**Test.** `SourceVouchingTest.aFeedThatIsOlderThanTheMarkOnItsProgressTableGetsOneStream`.
