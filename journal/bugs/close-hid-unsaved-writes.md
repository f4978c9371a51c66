# close() returned normally with writes that were not saved

**Found by.** A tester.

**How it showed.** With the node down, a job put 100 writes and closed: `close()` returned after 14 s with none saved. On a healthy
cluster, writes that another thread made during `close()` were accepted and dropped, 161 in ten rounds.

**Cause.** `close()` took a failed flush as settled, and left the buffer open while it flushed.

**Fix.** It closes the buffer first, and throws `CLOSED` if any write that had no outcome by then fails, also after the client has
stopped for a bug.

**Cost.** A write during `close()` now throws, and `close()` throws for a write that is refused while it waits.

**Test.** `braid.examples.ClosingTest`.
