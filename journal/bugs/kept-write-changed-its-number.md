# A write that a recovery kept had another sequence number, and its writer was not told

**Found by** a tester (`alarms/04`).

**How it showed.** A write that was acknowledged as number 4 was number 3 afterwards, and the next was 4 again.

**Cause.** The survivor had a deposed leader's copy. After a session's first batch only the count of batches was compared.

**Fix.** Every batch names the point in the log that its writer has reached. The writer gets `WRITER_FORGOTTEN`.

**Cost.** About a dozen bytes and one look-up for each batch.

**Test.** `RenumberedWriteTest`.

**Seen.** The script passed once, and its control once. In four more runs its set-up got no write to the cut-off leader.
