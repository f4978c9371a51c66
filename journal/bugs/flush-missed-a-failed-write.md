# flush() succeeded although a write before it had failed

**Found by.** A tester.

**How it showed.** After `put(good); f1 = flush(); put(bad); f2 = flush()`, f2 succeeded and f1 failed, in 47 of 50 rounds. With a
shared writer, one thread's flush also took away the failure of another's write.

**Cause.** A flush drew its line when the loop got to it, and counted all that was in the buffer by then. All threads shared one count
of failures.

**Fix.** The line is drawn in the caller's thread, under the buffer's lock, and no write joins one from before it. A flush also fails
if a write of its own thread has failed since that thread's last flush.

**Cost.** One thread-local look-up for each write. A program that writes on one pool thread and flushes on another may hear of one
failure twice.

**Test.** `WriterTest`: `aFlushAnswersForTheWritesBeforeItsCallAndForNoLaterOne` and the two after it.
