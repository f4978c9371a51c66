# Under a limit of size, Kafka's earliest passes over changes that are kept

**Found by** the audit, and shown by a tester. It is **still open**.

**How it showed.** One key's flood got its shard trimmed. `braid tail` read 91 of 100 earlier changes of the other shards, and a Kafka consumer none.

**Cause.** A partition spans shards, and begins after the last removed change of any of them.

**Why those changes cannot be served.** Let offset 5 be kept, 6 removed and 7 kept. One consumer began at `earliest` after the trim, and has read 5. Another read up to 5 before the trim.
Both now fetch offset 6, or resume from it as their group's. The first must get 7, and the second an error, since it would skip a change. Their requests are the same. To give
the first other numbers would change a record's offset, and the only numbers below are those of other records. So serving them breaks either "never skips" or "offsets never change".

**What is possible instead,** and was not done:

| Option | Why not |
| --- | --- |
| Refuse `earliest` while it would pass over a kept change | Shards are hardly ever trimmed to one stamp. So once the limit is reached, no consumer could start at the beginning, and tools could not ask for it. |
| Trim all shards to one stamp | Kafka consumers get nothing more. Other readers lose what they get today, and one busy key empties every table. |

A consumer gets a suffix of its partition with no holes, as from Kafka under `retention.bytes`. The audit checks that much. The promise has its full wording again, and the README lists this as breaking it.

**Test.** The known issue `kafka-earliest-skips-kept-changes`.
