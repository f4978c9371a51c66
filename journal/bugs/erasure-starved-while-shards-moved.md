# An erasure never ended while any shard moved every few seconds

**Found by** an independent test on real nodes.

**How it showed.** With a move every 4 s of shards that never had the key, it was still `erasing` after 100 s.

**Cause.** A node began its purge anew for every new replica, and the end needs four rounds without that.

**Fix.** A cleanup notes the next unused shard number, and leaves out the shards from there on. They were planned after the notes, so their predecessors' exports apply those, and only founding shards have Kafka intakes. After a loss the number counts only once the catalog knows it to be above all.

**Cost.** None. A replica that is copied for an older shard still restarts the purge, since its source may not be clean yet.

**Test.** `ErasedKeysTest.anErasureEndsWhileAnotherShardKeepsMoving`.
