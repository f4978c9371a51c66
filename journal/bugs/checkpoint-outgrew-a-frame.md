# A large checkpoint ended all nodes of its shard, again at every start

**Found by** an independent test of replication.

**How it showed.** 18,396 groups with Japanese names and a table of 499,000 partitions made a checkpoint of 17.3 MB.

**Cause.** Keys of registers were counted in characters, and a checkpoint had to fit in one frame of 16 MiB.

**Fix.** Keys count in stored bytes. A checkpoint has no limit of its own, and travels in parts (`CheckpointParts`). Smaller limits alone would not have revived a stopped cluster, and compression only a lucky one. An update names its limit in the log, so older entries replay as they ran. A cluster that 0.6.0 had stopped started on this code with all its groups and 1,175,000 changes, restarted, and refilled an emptied node.

**Cost.** Six bytes for each update. Fewer groups with such names fit, and those beyond the quota cannot grow until some are dropped.

**Test.** `LargeCheckpointTest`, `RegistersTest`.

**Left.** All parts are queued at once, and a connection holds 64 MiB. By estimate the parts' limits come to less, but no test fills them all.
