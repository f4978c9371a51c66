# A disk that hung only for history files was called healthy

**Found by** independent tests of the core (core/04, and the known issue readers-stay-with-a-hung-disk).

**How it showed.** A leader whose history writes hung refused all writes for good. Readers stayed with a replica whose reads hung.

**Cause.** Only the journal's sync was timed.

**Fix.** The history's writers and readers are `WatchedWorker`s. One that has ended no job for 5 s makes the disk count as hung, so the leader hands
over and status, `/ready`, the doctor and `safe-to-stop` follow. While reads hang, the replica sends its mergers away, unless it is the only one.

**Test.** `HungHistoryTest`, seen to fail without the fix. The simulated disk can now stall some workers only.

**Cost.** The hand-over takes 5 s, not the journal's 1 s, since a history job can honestly take a second on a busy machine.

A tester of this fix made all three nodes unready with calls of 100 to 300 ms, since one job makes dozens. Each call now counts as progress (`WatchedWorkerTest`).
