# A consent does nothing on a wholly full disk (open)

**Found by** a tester of this round's fixes, as a lead on real nodes. A second reader reproduced it in the simulation.

**How it shows.** A node that has stopped for lost changes is started with `accept-recovery`, on a disk without a free byte. It runs, but keeps its old replicas and does not rejoin.
Status still says that it has stopped, and asks for the file. Once there is room it rejoins, with no new consent.

**Cause,** by reading. A replica goes only once the catalog's copy and its tombstone are saved, and that takes room. History goes first to make some, which helps only if there is any.

**Fix.** None was tried.

**Test.** `ConsentLimitsTest.aConsentMakesRoomOnAWhollyFullDisk` is expected to fail. Without the full disk it passes.
