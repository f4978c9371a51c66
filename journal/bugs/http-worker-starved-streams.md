# An HTTP worker that was behind got one stream at a time

**Found by.** A tester.

**How it showed.** A worker that was 1.5 times as fast as the writers got `CURSOR_EXPIRED`, with some streams read to the present and
one untouched.

**Cause.** Each page opened all streams anew, and the first batch of history filled it. The same stream won each time.

**Fix.** If a worker's last page was full and its checkpoints are over 5 s apart, the hindmost streams are tried first. While they have something to give, the
page has only them. Streams that are idle, refused or waiting for givers keep no others out.

A first form did so for every worker. A review found that it made a live worker of 400 streams wait 1 to 3 s instead of 0.2.

**Cost.** One more subscription for each such page. A page of a worker that is behind may lack some of its streams.

**Test.** `WorkersTest.aWorkerThatIsBehindGetsEveryStreamsOldChangesBeforeAnyStreamsMuchNewerOnes`.
