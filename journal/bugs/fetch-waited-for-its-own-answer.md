# A Kafka fetch was held 8 s for partitions that waited for its answer

**Found by** a tester (tclients/03). It came with this round's `SlowOpenings`.

**How it showed.** A consumer paused and resumed a backlog of 128 partitions. Its live topic's records took 8.1 s, and 1.05 s on 0.6.0.

**Cause.** Partitions without a place in `ReadAheads` open once others have served a fetch. They opened just after the answer, so they counted as slow, and the next fetch waited for them.

**Fix.** After 1.1 s, an answer with records waits for no partition that waits for its turn.

**Cost.** None measured. The first 1.1 s stay, as in 0.6.0: a consumer that rests needs them to get a place that another has just left.

**Test.** `KafkaTurnsTest.aFetchAfterARestIsNotHeldForPartitionsThatWaitForTheirTurn` took 8.15 s without the fix.
