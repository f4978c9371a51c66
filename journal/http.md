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

See the figures in [the manual](../docs/http.md#speed).
