# `braid doctor` did not get to see 75 wide groups

**Found by** a tester.

**How it showed.** With 75 groups of 4,096 streams it said "Measuring them took too long. Ask again in a moment", examined no group, and exited with 1.

**Cause.** A node waits 10 s for a round of measuring, and then makes do with the last round if that *began* within a minute. Such a round takes about a minute. So the
first call never had one, and a later call seldom.

**Fix.** A round's age counts from its end. The diagnosis says whether a round is under way, and the command waits for it unless it has something else to report.
It now shows all 75 groups, after 48 s on a busy machine.

**Cost.** One more field in the diagnosis. With so many streams the command takes as long as the round.

**Test.** `SlowRoundTest`. No test runs the command's own loop.
