# A shard waited for a dead node although the next crash came 10 s later

**Found by** the simulation, once in 18,500 fresh seeds: `./braid simulate --runs 1 --seed 7020533` at b555494c.

**How it showed.** Node 2 died, and node 3 was killed and restarted 10 s later. Shard 0, with voters 2, 3 and 4, then waited for node 2, which had never been marked as absent.

**Cause.** A fault of the simulation. It slowed node 4's disk for 82 ms, but a job that begins in such a time keeps its length, and this one took 14.4 s. The run took all faults
for ended, and killed node 2 two seconds into that job. So the shard had one working disk for the whole 10 s. It could elect nobody, and record nothing. Node 4 also lacked 65 commits, so
after the restart only a disk that might have been old had them, and to wait was right.

**Fix.** `Outage` waits for such a job to end before it kills a node. The job is as long as before, and no limit changed. The docs now say that the 10 s run only while both other disks work:
otherwise this is [a crash soon after a death](restart-soon-after-a-death.md).

**Cost.** None.

**Test.** With only that change, the seed passes at b555494c.
