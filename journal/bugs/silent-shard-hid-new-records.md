# A new Kafka group skipped a new topic's records if their shard was silent at its join, and its clock behind

**Found by** a tester.

**How it showed.** Groups joined while one shard was cut off and its leader's clock was two minutes behind. They later got 5 of 10 records that were written afterwards.

**Cause.** The line of a join was drawn without silent shards. Their later stamps could lie below it, and the records then counted as older than the group.

**Fix.** The line names the silent shards. In their partitions a group without a commit starts at the oldest record.

**Cost.** A group that first joins during an outage gets those partitions' history, even with `auto.offset.reset=latest`.

**Test.** `KafkaStartsTest.shardThatWasSilentAtTheJoinHidesNoRecordsThoughItsClocksAreBehind`.
It fails if silent shards are ignored: the group gets no offset.
