# A search by time passed over compacted records whose timestamps were ahead

**Found by** an independent test. With a producer's clock 3 s ahead, nine searches of nine gave a later offset.

**Cause.** The values were searched only for times before the last trimmed change was saved.

**Fix.** Each file of values notes how far any timestamp is ahead of its stamp, and the values are searched whenever that allows a match. The history is searched first, so a trim in between hides nothing. The greatest timestamp takes one pass over the values.

**Cost.** Files of 0.7.0 have no such note, so every search reads them until they are rewritten. So it does while a file has a timestamp from the future.

**Tests.** `CompactedSeeksTest`: `aSearchByTimeFindsCompactedRecordsWhoseTimestampsWereAhead`, `aSearchForALaterTimeReadsNoValues`.
