# Any token could list the names of tables and feeds that it may not see

**Found by.** A tester.

**How it showed.** A token sent requests for the feeds numbered 2, 3 and so on. Each refusal named the feed.

**Cause.** The guard looked the number up, and used the refusal that is meant for requests by name.

**Fix.** A refusal of a request or a write by number names the feed only if the token may see it. It still differs from that for a
number that is not in use, since the reader of a dropped feed must be told so. A token can thus count feeds, but name none.

**Cost.** None.

**Test.** `HiddenFeedsTest.aRefusalOfARequestByNumberNamesNoHiddenFeed`.
