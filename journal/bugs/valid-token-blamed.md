# Kafka producers were told that a valid token had no right, and dropped records

**Found by** a tester.

**How it showed.** A firewall dropped a secured node's own port for 7 s. Up to 217 records of plain producers failed with `TOPIC_AUTHORIZATION_FAILED`, which no client retries.

**Cause.** A frontend that cannot confirm a token stops serving it. It failed the token's writes as if it had been revoked, and those answers left before the connection closed.

**Fix.** They fail as perhaps saved, which producers retry. Reads and lookups that are cut short in the same way are retried too. A client whose token really was revoked learns that at its next login.
The same run then saved 2,851 records of 2,851.

**Cost.** None.

**Test.** `ClosedSenderTest`.
A review saw it fail with the old code of refusal. It does not reach Kafka's errors, so Kafka's `RefusalsTest` was added, which fails without their two lines.
