# The journal destroyed an operator's files

**Found by** an independent test of data folders.

**How it showed.** A node overwrote `journal-0.bak`, and could not start beside a folder `journal-backup`.

**Cause.** Every name that began with `journal-` counted as a segment.

**Fix.** Whole names are matched.

**Cost.** None.

**Test.** `JournalTest`.

**Left.** By reading, `Anchor` likewise deletes any file whose name begins with `anchor.`.
