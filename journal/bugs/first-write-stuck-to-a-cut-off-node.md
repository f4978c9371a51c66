# A client's first write stuck to a node that was cut off

**Found by** an independent test on real processes.

**How it showed.** With one of three nodes cut from the others, up to a third of new writers waited 3 to 31 s. Release 0.7.0 did not have it.

**Cause.** The node answered the opening of a session with its own `NOT_LEADER`, which means "wait here". The watch that should have ended that looked at the link of the present attempt, and between quick refusals there is none.

**Fix.** A proxy without a majority refuses an opening as it refuses a batch. The watch goes by the link of the last attempt, so no repeated refusal can hold a writer.

**Cost.** None.

**Test.** `CutOffTest.aNewWritersFirstWriteLeavesIt` took 7.4 s before. The script had none of 180 writes over 3 s afterwards.
