# A kafka-go group with an expired offset hangs in its commit after a rebalance (open)

**Found by** an independent test. After a rolling restart `CommitMessages` never returned, and only the `ErrorLogger` had the error.

**Cause.** Braid refuses the member's offsets, so kafka-go begins no generation, and only a generation sends commits.

These were weighed against kafka-go's source, and not built:

| Option | Why not |
| --- | --- |
| Give the stored offset, and refuse commits | kafka-go moves it to the beginning, and the program gets records from beyond the gap. |
| Also name 0 as the beginning to that client | Its id is shared by every reader of the process, and new ones would fail. |
| Now and then give an offset beyond the end, for one generation | It would free the commit, but is a false answer to whoever else asks under that id. |

**Test.** `ExpiredKafkaGoTest`, which is expected to fail.
