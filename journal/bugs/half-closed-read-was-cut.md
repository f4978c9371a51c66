# A half-closed HTTP read was cut once its socket was full

**Found by** a tester of the core (t-core/07).

**How it showed.** A client that had closed its sending side got 200, and 4 to 7 MB of 12.

**Cause.** Netty 4.2.21 takes a socket out of epoll when it awaits nothing of it, but keeps it marked as added. Its next wait, here for room, fails and closes the connection. Its bytecode shows this.

**Fix.** `ResumingEpoll` registers such a socket anew, on every port. Delete it once Netty is mended.

**Test.** `HalfCloseTest.aLongAnswerIsWholeThoughItFillsTheSocketAgainAndAgain`, which failed before.
The script passed 3 of 3, and its control.
