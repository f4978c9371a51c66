# A search by time passed over removed records (partly open)

**Found by** reading the fix of searches among compacted records. A search gave the first kept record and no error, if a removed one had a timestamp later than its saving, or had expired after it was compacted.

**Cause.** The search was judged by when the last trimmed change was saved. Among compacted records it was not judged at all.

**Fix.** Before a trim, the leader notes the 256 highest timestamps that lie after the trim's own time. Files already know their highest time, so it reads none unless a producer is ahead. A search among compacted records is refused if one that was saved since its time has expired.

**Still open.** A timestamp that is over a day ahead is not noted: one in the wrong unit would refuse every search of its topic for good. Nor is one that the trim's own time has passed, since finding those would read all that is trimmed. A move does not hand the note on, and a compacted record's own timestamp is forgotten when it expires.

**Cost.** With a producer that is ahead, a file is read once more before its trim. Once its record is gone, searches for earlier times are refused, for up to a day.

**Test.** The last three in `CompactedSeeksTest`, of which one is expected to fail.
