# A kafka-go group with an expired offset hung in its commit after a rebalance

**Found by** an independent test. After a rolling restart `CommitMessages` never returned, and only the `ErrorLogger` had the error.

**Cause.** Braid refuses the member's offsets, so kafka-go begins no generation, and only a generation sends commits. It reports the refusal only to a program that waits in `FetchMessage`.

| Option | Verdict |
| --- | --- |
| Give the stored offset, and refuse commits | kafka-go moves it to the beginning, and the program gets records from beyond the gap. |
| Also name 0 as the beginning to that client | Its id is shared by every reader of the process, and new ones would fail. |
| Now and then give an offset beyond the end, for one generation | It would free the commit, but is a false answer to whoever else asks under that id. |
| Now and then give the member no partitions | Built. It needs no offsets then. |

**Fix.** After a refusal, a kafka-go member with that partition is told for 10 s that it has none, at most once in 70 s. Its commit goes out, its queue is dropped, and the program gets the next refusals from `FetchMessage`.

**Cost.** A program that already waits in `FetchMessage` gets the error about 20 s later than before. A group that an operator has just moved can wait 10 s. The commit of a group that a loss has stopped still waits for `group resume`.

**Test.** `ExpiredKafkaGoTest`. It had asked for the offsets themselves, and now follows the member to its commit and on to the error.
