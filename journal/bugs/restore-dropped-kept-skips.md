# A restore or a recovery dropped skips that it had not lost

**Found by** an independent test on real processes.

**How it showed.** A skip that was in the backup no longer held, and nothing said so.

**Cause.** Any later recovery, of any shard, voided a skip.

**Fix.** The coordinator voids nothing. A reader leaves a position out if its page has the skip's leader epoch, which is the proof that cursors use. Asking the shards from the coordinator would have meant holding delivery until they answer.

**Cost.** None. A client of 0.7.0 still ignores such a skip until the command is repeated.

**Test.** `SkipsAcrossLossesTest`.
