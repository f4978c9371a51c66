# A move's new shard was held as restored, after old disks in turn (open, not fully traced)

**Found by** the simulation, with seed 1150666, `--moves` and `--charged`, on an earlier commit.

**How it showed.** Node 1 came back twice from a copied old disk. Within half a second a move made shard 6 on nodes 5, 2 and 1. Node 5 then came back from old copies three times, and node 1 restarted. The shard's next leader recorded a restore, so the shard was held, and the move and its partitions waited for an operator. Nothing was lost.

**Likely cause.** That election had two votes from copied or blank replicas, which counts as a restore. Why node 1's was still one of those was not found. The run may also have broken its own rule of one lost disk at a time, for a shard that had not begun.

**Not fixed.** There is no test but the seed.
