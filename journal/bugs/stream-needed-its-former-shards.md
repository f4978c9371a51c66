# A stream could not be opened at its end while a shard that it once had was down

**Found by** a tester.

**How it showed.** A partition was moved to a stream and back, and later its shard lost its majority. Status called the stream healthy, but a read from
`latest` or until now got 503.

**Cause.** To find the end, `Locator` closed the stream's shards of every layout that was kept. Only `earliest` needs those.

**Fix.** The end is the highest stamp of the present layout's shards, and at least just past the last hand-off. All that the former shards gave the stream
lies at or below that.

**Cost.** None.

**Test.** `StalledShardTest.streamOpensAtItsEndThoughAShardThatItOnceHadIsDown`.
