# A fenced HTTP worker was not told that its page was lost

**Found by.** A tester.

**How it showed.** A worker processed changes that a forced recovery gave up, and its session ended meanwhile. Its commit got `FENCED`, so it joined anew and went on.

**Cause.** The coordinator checked a fenced worker's cursors from before a recovery only for the library. Over HTTP it looked only for a recovery of the group's own shard.

**Fix.** For both kinds of worker it checks each such cursor of a stream that the worker no longer holds, also if it is still a member.

**Cost.** That request needs the catalog and the shards of those streams.

**Left.** A worker that is fenced and joins anew before the recovery has dropped its cursors, as one that crashed has, and is not told. `KnownIssuesTest` shows it.

**Test.** `WorkersErrorsTest.aWorkerWhoseSessionHasEndedIsToldIfItsPageWasLost`.
