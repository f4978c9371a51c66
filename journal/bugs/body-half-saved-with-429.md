# A valid HTTP body got 429 with most of it saved

**Found by.** A tester.

**How it showed.** On an idle cluster, a body of 100,000 changes and 15.9 MB got 429 six times of six. Each try saved nine tenths of it again.

**Cause.** The frontend put the changes one by one into the library's buffer, on the loop, where nothing could drain. One shard's half of that buffer
was smaller than the largest body's weight.

**Fix.** A plain request is admitted whole by the memory budget, and then goes in batches of its own, as a numbered one does. There is no second
buffer that could refuse a part.

**Cost.** A request's batches for one shard go one after the other.

**Test.** HTTP's `WritingTest`: `theLargestPlainBodyIsSavedOnceThoughAllOfItIsForOneShard`.
