# Records without a key waited for another producer's intake

**Found by** an independent tester (tfix1/02), as a regression of [the reservations](../late-parts.md#reserving-the-keys).

**How it showed.** With an intake's majority paused, a plain producer's keyless records for a healthy shard waited for the whole outage.

**Cause.** All keyless records of a partition counted as one key.

**Fix.** They are not reserved, and wait for no reservation. Such a record replaces nothing, and an idempotent producer's own order is kept by its partition's one intake.

**Cost.** A keyless record whose write failed can appear after another producer's later one.

**Open.** Other writers of a reserved key still wait, as does all that is in the same batch or behind it. [No way](../late-parts.md) avoids that and keeps batches whole and keys in order.

**Tests.** `IntakeOutagesTest`: `norDoAnotherProducersRecordsWithoutAKey` failed before. `aKeyThatAnIntakeHadUnderWayDoesNotWaitForItsShard` is expected to fail.
