# One shard without a majority stalled idempotent Kafka producers that did not use it

**Found by** a review, and shown by a tester.

**How it showed.** Two of six nodes died. Once any producer had sent a key of their shards, another that wrote only to healthy shards got no answer.

**Cause.** An intake had two open rounds, each of which waited for its slowest shard. A round also waited until every new shard of it knew of the intake.

**Fix.** A shard that takes no part for 2.5 s is stalled. Rounds that wait only for stalled shards are cut down to those parts and set aside, and later rounds
pass them. Batches that need such a shard get `REQUEST_TIMED_OUT`, and are sent again. So do the later ones of their producer and partition, because
librdkafka takes an answer for that to all earlier batches. A round therefore stores whose changes it holds, which also tells the intake's next leader.
Each shard is told separately which answers it may drop, or the healthy ones would refuse parts after 4,096 rounds.

**Cost.** Each key is hashed twice at the intake, and a round has about 15 bytes more for each batch. Healthy producers wait up to 3.5 s once, and then have one
round in flight, not two. If two full rounds are set aside, only batches of up to 384 KiB pass.

**Left.** An intake lives in a shard, the first of a run of up to 24. Without that one, the partitions of the whole run take no idempotent writes. To move
it would need its marks, which are in that shard. And a shard whose nodes have all restarted waits up to 30 s for its intakes. Its disks may have been rolled back without a trace,
and an intake's old parts would then land over newer writes. The library's writer was not affected: its buffer leaves room for the other shards.

**Why no rule avoids these waits.** In each row the living shards hold the same bytes in both runs.

| Wait | One run | The other run |
| --- | --- | --- |
| For an intake's shard | It committed a batch and died before forwarding it. The next batch must wait for that one. | It never got the batch, and the retry must be saved. Another intake would have to guess. |
| After a restart | A power cut, and the intake holds nothing. Writes could go on. | The disks went back, and the intake holds a part that was acknowledged since. It must precede new writes. |

An intake for each shard would narrow the first to a partition's own shard. It would move every stored mark, and producers with keys need all shards anyway. It was not built.

**Test.** `StalledShardTest`: `idempotentProducerOfHealthyShardsGoesOn` and `batchThatFollowsAnUnsavedOneIsNotAcknowledgedEvenByTheIntakesNextLeader`.
