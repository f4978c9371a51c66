# A node's new process counted before any peer had saved that it replaces the old one

**Found by** a review of [an earlier fix](old-process-second-majority.md). The simulation showed the process trusted while neither peer's disk had the record. The loss itself was not reproduced.

**Cause.** The record was synced at once, but nothing waited for it. Peers that both lost power could admit the old process again, and later count on the new one's stale log.

**Fix.** Each message between peers says whether the sender has saved the receiver's process. A follower becomes trusted only once a voter has. An election already needs a majority's sync.

**Cost.** One byte in each such message. A restarted replica serves no reader while all other voters' disks are hung.

**Test.** `OldProcessTest.theNewProcessCountsOnlyOnceAPeerWouldRememberIt`.
