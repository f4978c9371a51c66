# A prefix feed's lag counted other keys

**Found by** a review of the manual.

**How it showed.** A group on a prefix feed had one change to do, and its partition had ten of another prefix. The lag was 11. The doctor called a group expired for a trimmed change that was not its stream's.

**Cause.** Lag was a difference of sequence numbers, which count all of a partition's changes.

**Fix.** Where that difference is not 0 on a prefix feed, or is refused as expired on any feed, the shard's leader reads the changes and counts the stream's own (`PrefixCounts`).
It uses the notes of trims as a reader does. It remembers its counts for spans of a megabyte, so a stopped group's backlog is read once.

**Cost.** That read, again under each new leader, and one request for each such shard and measurement. A count that takes more than a few seconds is shown as unknown, and the next measurement goes on with it.

**Test.** `PrefixLagTest`.
All three cases fail without the count of the stream's own changes.
