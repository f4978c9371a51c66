# A failover forgot the start that a Go client was given

**Found by** a simulated scenario. It was a known issue of release 0.6.0.

**How it showed, and its cause.** sarama and kafka-go move an expired offset to the earliest one without a word, so Braid refuses the commit that would pass the
skipped records. Only the leader's memory knew which earliest offset it had given. A new leader assumed its own, which is lower if a replica
was down meanwhile, since history does not age on a stopped node. The commit then passed.

**Fix.** The start goes into a register of the shard before it is given, and the check of a commit reads it after an entry of its own. The wait of three
seconds after each election is gone.

| Option | Why not |
| --- | --- |
| One highest start for the whole shard | Any client's question would stop every member that is reading records in their grace. |
| The highest start of each client, for ever | After a longer retention is set, a new group with the default `client.id` would be stopped until the records are trimmed. |
| **Each start with the stamp at which it was given** | Chosen. A member is held only to those since it joined. |

**Cost.** An entry in each of a partition's shards when such a client asks for its beginning, and when it commits a step of more than one record.

**Test.** `KafkaHeadStartTest.soDoesOneWhoseBeginningLiesBeforeTheLastLeaders`, which was expected to fail before.
