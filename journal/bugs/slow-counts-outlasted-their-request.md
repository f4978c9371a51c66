# A group could not be shown while its shards' history was busy

**Found by** the end of `FloodsTest`. A reading of the code had warned that handlers go on after their callers have left.

**How it showed.** After the floods had stopped, `group show` got no reply in 30 s, and a node's history reader was still busy.

**Cause.** [The limit of 10 s](wide-group-never-shown.md) was checked only between steps, and began after the wait for room. One step asks a dozen counts in a row, each of up to 3 s. The client gave up after 15 s and asked again, beside the abandoned counts.

**Fix.** The 10 s run from the request's arrival, and no count is asked after them.

**Cost.** Such a status shows more lags as unknown.

**Test.** `SlowCountsTest`, which gets no reply without the fix.
