# Idle partitions through Kafka

An independent test gave one librdkafka consumer a topic for each of 2,100 tables. It got nothing, since a request could name only 8,192 partitions. With 8,000 the nodes used 2.4 of 3 cores for 15 changes a second.
Each fetch looked at every partition, and [asked each topic's shards for its end](bugs/busy-consumers-end-is-old.md): up to 25,000 questions for one record.

| Option | Verdict |
| --- | --- |
| Kafka's fetch sessions alone, as in 27879dc0 | librdkafka opens none, and it is the client of the report. That design also passed a quiet partition over for half a second without asking its shards. To leave a partition out says that its end is unchanged, so the old end would have come back. |
| One question for each shard that lists all topics in use | Not built. It still costs time for each idle topic. |
| No subscription for an idle partition, and a question that waits for news | Not built. Its first record would wait for some six round trips. |
| **A session for every connection, and one question for each shard: which tables have changed?** | Chosen. |

A partition that has been at its end for 100 ms falls quiet. Its subscription wakes it when a record comes. For each fetch, `ShardWatch` asks each shard which tables have changed, which the readiness tree answers at no cost for the others, and only those topics are counted again.
A partition whose shard has not confirmed by the time of the answer is woken, and gets the end -1 as before. So the promise about the end holds unchanged, and the simulated consumer checks a left-out partition as if its last end had been sent again.

A client without a session still names all its partitions, and is told of all. That costs a lookup for each, and no question.

| Three nodes on three cores of a crowded machine, single runs | Before | After |
| --- | --- | --- |
| librdkafka, 8,400 partitions of 2,100 topics | No record | All 548 records |
| Its nodes' cores in the third quarter of a minute | 2.4, for 8,000 partitions | 0.79 |
| Its wait then, median and p99 | 0.46 and 1.95 s | 0.11 and 3.4 s. The doctor called a node slow, and its clients were moved, which opens all partitions anew. |
| A new Java group on one topic of 4,096 partitions, until its first record | 25 s, at 2,000 writes a second on another machine | 7.5 s, at 200 a second |

**The start is still slow:** the 8,400 partitions took about 25 s of those three cores. Each has some five lookups of its own and a subscription, and the profile of that is flat. Two changes came after these runs and were not timed:
a pinned topic's partition no longer searches all ranges of its layout, which was a fifth of the samples, and a subscription at the end starts from its claim's answer, which spares two lookups. Next, claim all of a topic's partitions with one question to each shard.

A request may now name 16,384 partitions, which is as many subscriptions as a frontend's link may have.
