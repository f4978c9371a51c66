# A group on a prefix feed hung at a hand-off

**Found by.** A tester.

**How it showed.** After a seek to a change's cursor and a move, a worker that marked each change as done got a batch that was not
empty but had no change. It got nothing more, also after a restart.

**Cause.** A shard sends a run that crosses the cursor whole, and the prefix filter could leave only its part before the cursor.
`Batch` took every change of a page to lie after the page's start, so the worker waited for that change to be done.

**Fix.** On a prefix feed, a page that starts inside a stamp is scanned to learn whether it has a later change.

**Cost.** Such a page's first piece is expanded once more.

**Test.** `PrefixResumeTest`.
