# A search by time passed over removed records (partly open)

**Found by** reading the fix of searches among compacted records. A search gave the first kept record and no error, if a removed one had a timestamp later than its saving, or had expired after it was compacted.

**Cause.** The search was judged by when the last trimmed change was saved. Among compacted records it was not judged at all.

**Fix.** Before a trim, the leader notes the 256 highest timestamps that lie after the trim's own time. Files already know their highest time, so it reads none unless a producer is ahead. A search among compacted records is refused if one that was saved since its time has expired.

**Later.** A move now hands the note on, and an ended shard sends what it notes to its successors. When compacted records expire, the time of the last is raised by the most that a timestamp in their files was ahead.

**A limit.** A timestamp that is over a day ahead is not noted. Nothing tells it from one in the wrong unit, and any search is for an earlier time than that. So to be exact would refuse every search of the topic for good.

**Still open, with a fix left to try.** A timestamp that the trim's own time has passed is not noted, and a trim in haste notes nothing. To refuse every search for a time before the trim would be right, but would also refuse a consumer that resumes an idle topic by time. An exact answer needs the highest removed time of each partition, beside its last removed stamp in the history's index. That changes the format of history files, and was not built.

**Cost.** With a producer that is ahead, a file is read once more before its trim. Once its record is gone, searches for earlier times are refused, for up to a day.

**Test.** Those on searches in `CompactedSeeksTest`, of which two are expected to fail.
