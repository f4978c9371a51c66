# After a handover was called off, a group's commit could be undone

**Found by** a search for siblings of [the intake's bug](intake-missed-its-own-round.md), and shown in the simulation. A commit was acknowledged, and the group stood at an earlier rewind.

**Cause.** The new coordinator read the group while its predecessor's write was still in the log. An edit that changes the group names the revision that it saw, and is refused. One that seemed to change nothing committed an entry without that check.

**Fix.** `GroupRegister` compares the revision after such an entry too, and the client tries again. `Editor` has no such gap: it [waits for a change in doubt](move-decided-twice.md) before it reads.

**Cost.** One lookup.

**Test.** `LateGroupRequestsTest.aRewindThatOutlastsACalledOffHandoverDoesNotUndoACommit` failed without the fix.
