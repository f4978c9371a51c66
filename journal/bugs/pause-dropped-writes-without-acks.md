# A node that stood still for 2 s dropped what producers with acks=0 had sent meanwhile

**Found by** a search for the cause of a loss that a tester saw once: 94 of 350 records under overload, and none on 0.6.0. That tester's script was not kept.

**How it showed.** Two librdkafka producers sent 350 records each, to a pinned and a hashed table. Each row is one run on real nodes.

| Fault | Saved of each 350 |
| --- | --- |
| Two of six other nodes paused for 15 s, also on the build with [the undone fix](plain-producer-stalled-beside-a-dead-shard.md) | All |
| A flood of 40 producers at a node of 256 MB, also beside such an outage of 45 s | All |
| Their own node paused for 4 s | 100, and the same on 0.6.0 |

So no regression showed. An overloaded node can stand still for 2 s, which may be what the tester saw.

**Cause.** A node that wakes sends all clients away with what they sent, since they may have given it up. A producer with `acks=0` gives nothing up, and sends nothing again.

**Fix.** Its connection stays, and its writes wait until the node is awake and has asked the others. They are dropped only if the node is cut off, or the same client now writes the same table with `acks=0` through another node. All 350 were then saved.
At first any write of that name counted, and a tester lost records to a second producer with the default `client.id`. Two that are alike in all this can still do that.

**Cost.** They can follow what other writers wrote during the pause. The bounds on late writes never covered `acks=0`.

**Tests.** `PlainProducersTest.withoutAcksWhatCameWhileItsNodeStoodStillIsSaved`, which failed before, and `unlessItsProducerHasWrittenOnElsewhere`.

**What is left.** A connection whose very first write came during the pause is still sent away. A producer that moves to another node and also exits within the pause leaves no trace there, and its older writes are saved last.
