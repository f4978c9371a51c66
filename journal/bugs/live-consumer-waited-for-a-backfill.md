# A live Kafka consumer waited 20 s behind another team's backfill

Found by a tester, who also saw a catch-up on 4,096 small partitions crawl. Both came with [the turns of fillers](fillers-of-a-wide-topic.md).

**Cause.** Writes come between a consumer's look-up of the end and its first fetch. So it started a few records behind, and queued for a place like the backfill. A
further filler was ended after each turn even once it was live. And a place was kept until a fetch had taken the last record, however small.

**Fix.** A filler whose unread changes are all of the last 3 s goes first, and a quarter more places are kept for such. Any filler stops taking turns once it has read
to the end and holds at most 16 KiB. A first form let recent ones read with no place, and a burst of 200 MB then counted as live.

**Cost.** One more round trip for a filler that starts within 2,000 records of the end.

**Test.** `KafkaTurnsTest`.
