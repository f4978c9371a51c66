# A worker that chose its streams overtook a live one

**Found by** an independent test on real processes.

**How it showed.** In a rolling deployment with `share`, a batch that took 4 s was applied after newer changes, so a key ended on its older value.

**Cause.** The worker counted on its whole session, but the coordinator gave a chosen stream away after 1.5 s.

**Fix.** A stream moves only when it is released or its session ends. The early takeover and its counters are deleted. Own cursors keep theirs, since the database fences the old holder. Taking over early only from a silent holder was rejected: one that is cut off from the coordinator still polls new batches for its whole lease.

**Cost.** Replacing a crashed worker that had chosen its streams takes its `sessionTimeout`, 10 s by default, where it took 1.5 s.

**Test.** `SlowWorkerTest.aBatchThatTakesTenMinutesIsNotOvertaken`. The seeded runs now start successors beside live workers, and check that no worker gets a batch after its successor. Two tests that expected the early takeover now expect it at the end of the session.
