# Under a limit of size, Kafka's earliest passed over changes that were kept

**Found by** the audit, and shown by a tester.

**How it showed.** One key's flood got its shard trimmed. `braid tail` read 91 of 100 earlier changes of the other shards, and a Kafka consumer none, with no error.

**Cause.** A partition spans shards, and began after the last removed change of any of them.

**Why those changes cannot be served.** Let offset 5 be kept, 6 removed and 7 kept. One consumer began at `earliest` after the trim, and has read 5. Another read up to 5 before the trim.
Both now fetch offset 6. The first must get 7, and the second an error, since it would skip a change. Their requests are the same, and other numbers would change a record's offset.

**Fix.** Such a partition's earliest offset is 0, which has expired, so the consumer is told. The node's log and `group seek` name the cause, and the first offset that can be read.
The search itself is answered, since Kafka's tools need it to set any offset. Changes that were past retention do not count. Each trim records how far that was, so no clock decides it, and
a raise of the retention causes no error. The trims of an earlier release count as by size if a limit is set.

Trimming all shards to one stamp was rejected. It gives Kafka consumers nothing more, and one busy key would empty every table.

**Cost.** Once the limit is reached, a partition of several shards can seldom be read from `earliest`. A consumer must start at a time or an offset, or use a feed with a stream for each shard.
A trim's entry and a checkpoint have one more field.

**Test.** `UnevenTrimsTest.aKafkaConsumerThatCannotGetThoseChangesIsRefused`, and the four after it. The audit now demands the error.
That test's flood had been too small to cause a trim. It now goes on until there is one.
A review saw three of them fail when no change counts as stranded. The case of a raise passed without the trim's record, so it now restarts the nodes too, and fails without it.
