# On slow disks, a light writer stopped a busy table

**Found by** a tester of suspected bugs (suspects/20).

**How it showed.** With syncs of 0.1 s, forty producers saved nothing for 12 s once another table got small writes.

**Cause.** The gate tightened, so its queue outlasted the copies' deadlines. A late copy was refused only with an entry, and held the gate for that sync. By then the next was late too.

**Fix.** A copy that is late at its turn is refused at once. No cost is known.

**Test.** `LateAtTheGateTest`: the longest pause fell from 21 s to 3.3 s. Its limit was the script's 5 s. My first guess of 2 s failed with the fix, and pauses reach 1.8 s without a light writer. A later review measured 1.3 s, and put the limit back to 2 s.
The script passed 3 of 3, with pauses of 0.6 s at most. Its control was not run.
