# Kafka reads counted against no token

**Found by** an independent test on real processes.

**How it showed.** `braid_tenant_use` had no reads for a team that had read 10 MB.

**Cause.** The frontend fills its cache under its own token, and charged nobody for a fetch.

**Fix.** Each answer's bytes count for its caller.

**Cost.** A sum over the partitions of each answer.

**Test.** `KafkaSecurityTest.whatAConsumerReadsCountsAgainstItsToken`.
