# A garbled record of a Kafka group was an internal error

**Found by** the fuzzing of stored values, in its first run.

**How it showed.** Each Kafka request about the group counted an internal error.

**Cause.** A native client can store any bytes as the state that the Kafka frontend decodes.

**Fix.** The frontend refuses such a group with `INVALID_GROUP_ID`, and logs why. `group drop` removes it.

**Cost.** None.

**Test.** `FuzzTest.noStoredValueStopsANodeThatReadsIt`, which failed first.
