# Two rival recoveries can wait for each other for good (open)

**Found by** the simulation, with seed 883001 and `--charged`, in `RivalHistories`. It replays on the last commit.

**How it showed.** Node 3 was recovered alone, and nodes 0 to 2 later recovered shards 1 to 3 without it. As they met, node 0 had a full disk and node 3 lost power three times. The cluster followed node 3's catalog. Shards 1 and 2 never had a leader again, and the catalog stayed at one copy. Restarting all nodes did not end it, nor did a further forced recovery. No replica of those two shards was deleted.

**Likely cause,** from the replicas' states and the code. After its restart, node 3's replica is its shard's only voter, so `TermInquiry` waits for the witnesses 0, 1 and 2. Their replicas are of the overruled era and set aside, and it does not hear them. They in turn go only once `ReplicaDisposer` has compared them with node 3's replica, which does not serve.

**Not fixed.** That wait keeps an old disk from serving alone, and was not to be loosened in the last minutes. The next thing to try is to let an overruled replica answer as a witness that has no log. There is no test but the seed.
