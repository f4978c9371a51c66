# A fenced worker's commit succeeded, and saved nothing

**Found by** an independent test of the clients.

**How it showed.** A worker with a batch in hand was paused beyond its session. It polled, and committed with success. The checkpoint was still before the batch.

**Cause.** The poll dropped the stream, and a commit covered only the streams that were still open.

**Fix.** Progress that goes unsaved with a stream fails the next commit with `FENCED`, unless the worker has since made it again.

**Cost.** None.

**Test.** `FencedCommitTest`.
