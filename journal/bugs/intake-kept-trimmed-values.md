# An intake's journal kept values that a size limit had trimmed

**Found by** a review, and shown by a simulated test.

**How it showed.** After a trim by size, an idempotent Kafka producer's value was gone from its table, and still in the journal files of its intake's nodes.

**Cause.** A round passes through a register of the intake's shard. Only that shard's own trims and the timers of the retention led to its checkpoint and to a purge.

**Fix.** Under a size limit, a shard's leader tells its intakes of each trim (`TrimNotices`). Once those rounds are removed, an intake commits an `ErasureNote`. Its leader then asks for a checkpoint, and each replica purges its journal.
To compare the trim's stamp with the rounds' would spare most purges, but the two come from different clocks.

**Cost.** Under a size limit, the nodes of an intake in use purge their journals up to once a minute. So the value can stay for two minutes, where other journals lose it in 5 s.

**Test.** `ErasureTest.andTheJournalOfAKafkaProducersIntake`, which was expected to fail. It was not tried on real nodes.
