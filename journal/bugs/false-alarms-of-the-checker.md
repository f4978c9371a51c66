# The simulation's checker gave false alarms

**Found by** fresh seeds on 0.7.0, and three later. Braid was right in each.

| Seed | The checker's mistake | What it does now |
| --- | --- | --- |
| 710000644 | It placed a writer's error by the newest map, though the writer routed by an old one and the error named the lost write's shard. | An error that names that shard counts too. |
| 710001367 | For a Kafka write that nobody had read, it guessed the present shard, a successor that rightly went on until its predecessor was recovered. | It takes the shard from the salvaged position. |
| 720001206 with `--moves` | It wanted an error from a reader that had finished before any shard with a loss was recovered, since shards without one had been. | Only shards that may have lost a known write count. |
| 2 with `--moves` and erasures | `StandingGroup` took an empty first batch for a readable cursor. | It reads on to a change, a hand-off or the end. So the coordinator must tell of more expiries than before. |
| 1100312 with `--moves --charged` | It wanted a shard on a new node that was destroyed before it got one. The balancer leaves such a node out on purpose. | Every serving node that still exists must have a shard, and no other node than a serving one may. |
| 50, in CI | `CopiedSource` wanted its last changes read under a retention of 1 s, though its reader had waited 2 s, while a node whose link had been capped still lacked the catalog, and was rightly told `CURSOR_EXPIRED`. | After such an error it writes a new round of all keys, and the next reader must get the whole of that within the same minute. |

**Test.** The first three seeds fail on 0.7.0, and pass there with only the checker replaced.
