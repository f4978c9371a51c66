# An HTTP worker's stream that was slow to open waited for a second

**Found by** a review of the benchmarks.

**How it showed.** With sixty teams of HTTP workers at a tenth of Tidewell's rate, the longest wait was 1,073 to 1,122 ms in every run, on an idle machine too.

**Cause.** Each page opens its streams anew, and ended 25 ms after its first change. A stream that had missed a page was no longer in any ring, so it took longer
than that to open, and missed the next page too. Only once it was a second behind did the page wait for it.

**Fix.** A page that has not caught up waits until each of its streams has answered, within the 0.2 s that it may hold a change anyway.
The same run on a busy machine then had a longest wait of 214 ms, against 1,122 ms just before.

**Cost.** While one of a worker's streams cannot be read, its other streams wait up to 0.2 s for each page.

**Test.** `PageEndTest.aStreamThatIsSlowToOpenGetsIntoThePage`, and `./braid bench workloads/tidewell-3-nodes.json --rate-scale 0.1 --http workers`.
A review saw that case fail without the wait. `HttpNeighboursTest.aWorkersPageWaitsForAStreamThatIsSlowToOpen` fails if the page is not told of its streams.
