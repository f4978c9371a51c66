# The simulation did not fail on wrong answers that a library's reader got

**Found by** a review, from an error in the log of a test that passed.

**How it showed.** A simulated reader or worker got a change that no simulated writer had sent, and the run went on.

**Cause.** Since [that fix](callback-stopped-the-client.md) and [this one](checked-exception-stopped-the-client.md), the library catches whatever `onReady` throws, and ends only that reader. The simulation's readers and workers
check in that callback that a change is whole, new and in order, and that a final error is allowed. A failed check only closed the reader, which then counted as caught up.
The checks at a run's end still judged what it had got until then.

**Fix.** `World.watched` fails the run for whatever such a callback throws. Simulated readers, teams and the stopwatch use it, and so do the controller's test teams.

**Cost.** None. The product is unchanged.

**Test.** `SimulatedClientsTest.changeThatNoSimulatedWriterSentFailsTheRun`. Both cases fail without the fix.
