# A Kafka commit beyond the end stood if it was made in an outage

**Found by** an independent test on real nodes. The manual had admitted it for slow clocks only.

**How it showed.** Partitions of 10 records lost their majority, and a group committed 50. It later skipped 40 records: with one slow clock, or with right clocks if the records came within 2 s.

**Cause.** Such a commit was stored with its time, and later compared with the records' stamps. But the silent shard had not closed that time.

**Fix.** In an outage, a partition's commit is taken only if a surviving replica has reached the offset, or the group has it already. Otherwise it gets `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.
The request's other partitions are stored.

| Option | Why not |
| --- | --- |
| Store the survivors' end, and resume there | A consumer that had read more than they have would get committed records again. |
| Drop the allowance of 2 s | A slow clock still skips. |

**Cost.** A consumer that has read more than the survivors have cannot commit that partition until its shard is back. If it commits synchronously, its other partitions wait too.

**Test.** `KafkaStartsTest.butNotBeyondWhatTheSurvivorsHave`.

**What is left.** Offsets that earlier releases stored unchecked are still judged by their time, which is all that they have.
