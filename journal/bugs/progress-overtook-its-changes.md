# A progress record came before the rows and changes that it vouched for

**Found by** an independent test on real nodes.

**How it showed.** It was the first row of a snapshot of a table and `shop.progress`. A group's worker on that feed, with the default four streams, got it before all 10,000 updates that it covered.

**Cause.** A record follows its changes only in the order by age of the whole feed. A snapshot's rows come by table, and streams advance separately.

**Fix.** The catalog marks a source's progress table. A feed that has one beside other tables gets one stream, and its snapshots leave the table out. [What a source owes](../what-a-source-owes.md) has the other options.

**Cost.** Such a feed with more streams is refused. One that release 0.7.0 made keeps its streams until it is resized.

**Test.** `SourceVouchingTest.aProgressRecordNeverOvertakesTheRowsOfItsFeed`.
