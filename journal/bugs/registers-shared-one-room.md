# Groups took the room of producers and of the cluster

**Found by** an independent test of suspected bugs.

**How it showed.** Beside 6 MiB of groups, new idempotent Kafka producers timed out.

**Cause.** All registers of a shard shared one limit.

**Fix.** `RegisterRoom` has a quota each for groups, producers, trim notes and the cluster's own records. A seek may go half beyond that of groups.

**Cost.** A shard's registers may take 39 MiB in place of 6.

**Test.** `RegistersTest`.
