# Steady erasures held up a source's snapshots

**Found by** an independent reading of the code. With one erasure of a live row after another, a snapshot of 1,000 rows took 8 s.

**Cause.** A snapshot was refused while any erased row had yet to be read again, so each retry met newer ones.

**Fix.** The node holds the request for up to 3 s, and waits only for the rows that were owed when it came. A later erasure is like one in the midst of the snapshot, whose row follows as a change.

**Cost.** The refusal comes after 3 s. If every row takes the source longer than that, as when it must copy the whole table, erasures without a pause still hold snapshots up.

**Test.** `OwedRowsTest`.
