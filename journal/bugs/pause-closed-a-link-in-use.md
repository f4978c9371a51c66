# After a pause of over 20 s, a stream could stand still for good

**Found by** seed 63017846 on b83705fe: one partition of a Kafka group got nothing more, with no error and a rising end. The code is as in 0.6.0.

**Cause.** `Peers` closes a link that was unused for 20 s by the clock, and tells nobody. Subscriptions keep theirs with a timer. After the pause the sweep
ran before that timer, and closed the node's link to itself. The shard dropped the merger's subscription, and the merger went on waiting.

**Fix.** Disuse is counted in sweeps.

**Test.** `LongPauseTest`. **Cost:** none.
