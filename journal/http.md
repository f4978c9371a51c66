# The HTTP door

The aim was a door with the promises of the Java client and no state, so that a request that fails on one node can be
sent to another.

## Safe retries

| Option | Verdict |
| --- | --- |
| An `Idempotency-Key`, remembered by the door | Useless for the case that matters: the node died, and the retry goes elsewhere. |
| The key hashed to a lane of the shard | A shard remembers 10,000 lanes. At a high rate it would forget a key within seconds, and could not tell a forgotten key from a new one, so it would repeat silently. It would also push out the lanes of Java writers. |
| A writer's id that holds a lane and a stamp, and numbered requests | Chosen. One lane serves any number of requests, and the stamp lets a shard say "forgotten" rather than guess. It costs one request to make the writer. |

Since many clients send `Idempotency-Key` in good faith, the door refuses it rather than ignore it.

## Groups

A session on one node, as Kafka's REST proxy has, would share streams out and fence readers. But the session dies with
the node, and a lost answer is skipped unless pages are numbered too. The door instead reads and advances a group's
durable checkpoints, and holds a stream at a hand-off until its givers' checkpoints have arrived. An answer always ends
on reaching a hand-off, so the reader can commit its own arrival before it waits. The price is that HTTP readers divide
the streams themselves.

## Speed

The target was one reader at 150,000 changes a second. From history the first version gave 290,000, so the door looked
done. Live, with 160,000 writes a second on three nodes, the same reader fell 9 s behind in 20 s. The guess was the
JSON encoding, but the door's thread was at 19% of a core and the collector's at 62%. The JVM options had been chosen for
one of 48 nodes, and here each node held every write.

One run each, on a shared 32-core virtual machine whose load was 20 to 60; the pauses are those of the reader's node.

| Node's JVM | Full collections | All pauses | Reader's worst lag near the end |
| --- | --- | --- | --- |
| Serial, 16 MB young, 96 MB at the start | 83 | 12.5 s | 9.2 s |
| Serial, 64 MB young, 320 MB at the start | 10 | 3.1 s | 0.20 s |
| G1, 32 MB young, 192 MB at the start (as shipped), at normal priority | 0 | 4.4 s | 5.9 s |
| The same, with priority over the machine's other work | 0 | 2.7 s | 0.10 s |
| G1, 96 MB young, 384 MB at the start, with priority | 0 | 1.7 s | 0.08 s |

A run of Serial with 128 MB young met a load of 76, the writers too fell far behind, and it says nothing. So the shipped
options meet the target when the node gets its cores, and a node this busy does better with a larger young generation.
