# On slow disks, a handover left its shard without a leader for 12 s

**Found by** a simulated story that followed an independent test's lead.

**How it showed.** When every sync took up to 0.2 or 0.3 s, the return of a leader made writes wait 11 to 14 s, far longer than its loss. A tester had seen such waits on a busy shared disk.

**Cause.** The old leader took writes again 0.3 s after it had begun to drain, while its successor was still saving its new term. The successor then lacked one entry, deposed the leader and lost. The elections that followed overtook each other, and then came the next handover.

**Fix.** Once it has told its successor, a leader waits three times as long as the transfer has taken so far, which has shown what a sync costs.

**Cost.** If the word to take over is lost on slow disks, writes wait that much longer, at most 4 s. With syncs of up to 0.3 s a return still cost 3 to 6 s, beside 1.2 with no fault. That was with the wait added to the usual 0.3 s, which let copies lapse on quick disks too, so it is now the longer of the two.

**Test.** `SlowHandoverTest` had 14 s before.
