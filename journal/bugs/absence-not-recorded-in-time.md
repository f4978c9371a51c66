# A shard waited for a dead node although the next crash came 10 s later

Found by the simulation, once in 18,500 fresh seeds: `./braid simulate --runs 1 --seed 7020533` at b555494c. **Open,** and not traced.

Node 2 died, and node 3 was killed and restarted 10 s later. Shard 0, with voters 2, 3 and 4, then waited for node 2, which had never been marked as absent.
Node 4 was at entry 279 and node 3 at 348, so perhaps the absence could not be committed. The run ends before its checks of the data.
