# An aiokafka group stood still after faults, with no error

**Found by** a tester. After nine faults an aiokafka 0.10 group lacked 48,352 records, while four other clients' groups had all. Its program stopped
and made a new consumer every 15 to 45 s.

**It stalls, and skips nothing.** The same load showed it again. The group had 5,590 of 37,878 records, with no gap in any key.

**Cause.** It is in the client. `stop()` makes a last commit, and retries it while the coordinator is unknown. But a consumer that is closing no longer looks for
its coordinator, so one that has just lost it retries for good, and sends no commit. Both members were in `commit_offsets`, below `_maybe_do_last_autocommit`, with no coordinator.
A timeout during a pause of two nodes is enough, and no answer of a broker ends it. It was not tried on Apache Kafka.

**Braid is unchanged.** With a limit of 20 s on `stop()`, and a restart of the program after it, each member hung once, and the group got all 31,911 records through eleven faults.
The manual says so. The project's tests do not run aiokafka.
