# Errors that a Kafka group's program really sees

## Expiry

Braid relied on refusing the fetch. sarama and kafka-go first compare their offset with ListOffsets, and move it. A default sarama group at offset 10, with 0 to 99 expired and 100 to 149 kept, went on at 150.

| Option | Verdict |
| --- | --- |
| Report an earliest offset below every real one, meaning "whatever is kept" | It would cover kafka-go without a group too, but makes `ReadFirstOffset` false. Not built. |
| Refuse OffsetFetch for everybody | Tools could not show or reset the group, and Java programs could not seek past the expiry. |
| **Refuse it for members of clients that are not known to be safe** | Chosen. |

That alone leaves a running kafka-go reader, which compares again at each reconnection, and a running sarama, which hides the errors of fetches. So a commit that advances by more than one checks the
offset that it replaces, and heartbeats check every 10 s.

Two guesses were wrong:

- The heartbeat's check first made kafka-go rebalance too. On a real cluster its program then hung with no error: `ReadMessage` waits in a commit while there is no generation, and hears of failed joins
  only while it waits for a record. kafka-go reports the errors of fetches itself, so it is left alone.
- The check first spared offset 0, for programs that never commit. The simulation found a sarama member that stood still there for good (seed 521063 at the time).

## The head start

The guard first compared every offset with the start for new readers, which passes over files that are past retention and not yet trimmed. So a group that began at the oldest record
was stopped for good as soon as its file lapsed, though it had skipped nothing. A real kafka-go reader read 0 to 9 in order and had its commit refused. Each check also delayed the shard's trims.

| Option | Verdict |
| --- | --- |
| Compare with the first kept record | Not built. kafka-go moves to the later start when it reconnects, and that skip would pass. |
| Also give these clients the first kept record as their start | Not built. Their new readers would have no head start at all. |
| **The shard's leader remembers which start it gave to each `client.id`** | Chosen. A client can have skipped only that far. |

A leader that remembers nothing of a client goes by the present start, as before. So after a failover a group in its head start can still be stopped, until it next asks for the start.

## Lost history

Kafka groups had been left out of the simulation's runs with trims or losses. With them in, 3 of 300 seeds showed a group that went on from a lost change with no error, and 3 more did not finish. The code had these holes:

| Hole | Now |
| --- | --- |
| Only a recovery of the group's own shard was told. | So is one of any shard of its topics. |
| A member that joined during the outage never joined again. | The group stores the stamp of its last join. If that is above the safe point, its memberships end. |
| Any commit ended the notice. | Only commits beyond the gap in every assigned partition do. |
| A refusal counted once it was stored, though its answer might be lost. | It counts on a sign that it arrived. |
| kafka-go reports only each third failed join, and only to a program that waits for a record. | Its joins are refused for 15 s, and then its first commit. |
| kafka-go declares version 1 of a subscription and sends version 0. | Braid reads version 0, as Kafka does. |

The simplest rule, to stop every group at every recovery, would have given an error to running consumers that provably lost nothing. The other extreme, to tell only groups that did read a lost change, cannot be had:
a join carries no position, and the survivors do not know what was lost. Offsets are judged by their era and not by `LossJudge`, since they have no room for a term.

## Starts and commits in an outage

A group that joined while a shard was silent now stores how far that shard's survivors had come. If they have more in a later outage, it waits. Before, it compared stamps with the time of its join.

A commit in an outage is compared with the survivors' count, which proves most at once. For the rest, keeping the last checked offset and handing that out was considered. It repeats records with no error, so the group waits instead.
Once the shards are back, such an offset is still judged by stamps: a survivor may lag, so its count would take back sound commits.

## Why "authorization failed" stays

The code stands for an expired, lost or impossible offset, and sends people looking for ACLs. 27879dc0 tried others, with each client's group at offset 2 of a partition that began at 7. None reset on any of them.

| Client | `POLICY_VIOLATION` | `POSITION_OUT_OF_RANGE` |
| --- | --- | --- |
| Java 4.4, with either protocol | **Loses records:** it throws out of a poll that has advanced in other partitions | The same |
| librdkafka, franz-go, kafka-go, kafka-python 2.3 | Report it | librdkafka says "Err-99?" |
| kafkajs, sarama, kafka-python 2.0 | Report it | "Unknown error", or silence |

So only some clients could have a truer code, and only by their names. But 0.6.1's manual tells programs to reload their copy on `TOPIC_AUTHORIZATION_FAILED`, and those would stand still after an upgrade. The code therefore stays.
A fetch's answer has no room for a message. The consumer protocol's heartbeat has, so a stopped group's consumers now log the cause and the command that ends it. The node's log and the doctor have it for all.

## librdkafka under other names

ClickHouse and Karafka rename librdkafka, and lost its fixes. A search of public code found four more such names at once, so no list will be whole.

| Behaviour | Now goes to |
| --- | --- |
| Being told to ask for metadata again, instead of a closed connection | Any client with a name but Java's. A wrong guess costs only time. |
| Freedom from the guard against skips | Known names, and any name or version with `rdkafka` in it. A wrong guess here would skip records silently, so an unknown client stays guarded. |

I found nothing on the wire that tells librdkafka from other clients for sure.

## A reset to a skipped record

A group's commit of a skipped record's offset is stored as the next, since a stuck consumer repeats it. Kafka's own reset to that offset thus reported success, and the group resumed after it.
A tool cannot be told from a consumer that assigns, and to honour both would let such a consumer undo the skip. So a commit from outside the members is refused there. kafkajs would hide the refusal, and repeats no commit, so its commit ends the skip.

## Out of range after a recovery

A lookup that began before a recovery was answered by the recovered shard, with the old list of recoveries, so a lost offset seemed to lie beyond the end. A commit now asks the catalog before it says so.
