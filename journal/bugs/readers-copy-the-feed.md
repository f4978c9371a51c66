# Idle HTTP readers of an often reshaped feed ended the node

Found by a tester. After 300 resizes, about 1,000 idle readers ended a node of 512 MB with `OutOfMemoryError`. One reader for
each stream of a new table of 4,096 streams did the same to one of 256 MB.

**Cause.** Each reader decoded a copy of the feed, with all its kept layouts, and held it for as long as it read: 550 KB
where the limit on subscriptions allows 32 KiB.

**Fix.** A client passes every description of a feed through `SharedFeeds`. An equal feed is replaced by the one that
readers already hold, and a changed one shares the layouts that are the same.

**Cost.** One comparison for each description. Each reader is still sent the whole feed when it opens.

**Test.** `OldLayoutsTest.aClientsReadersOfAFeedShareItsLayouts`.
