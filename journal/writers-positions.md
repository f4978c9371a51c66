# Writers remember a position, and producers their history

## The problem

The rule is that whoever wrote a lost change gets an error before its next success. Two tests showed it broken:

- A Java writer that had been told of a loss forgot what it had written, so a second loss of its older writes passed unnoticed.
- A Kafka producer's id held a count of recoveries, and two restores of one backup give the same count.

The series of losses had a writer that outlived it, but never asked whether that was told. With that check (`Veterans`), the old code failed 32 of 150 series,
all for Kafka. So that bug was far more common than its entry suggested. With only the Java bug put back, 13 of 150 fail.

A default franz-go producer also stood still after a restore, and Java's failed 15 batches in each partition on three nodes, or 240 on 48.

## The Java writer

It keeps the stamp and term id of each shard's last acknowledgement. When it is told, it moves to the end of the log.

| Option | Verdict |
| --- | --- |
| Check the point when a session is opened | The first design. A restore can fall between the opening and the first batch, or between the refusal and the next opening. Proxies also share openings among writers. Not built. |
| Send the point with every batch | Simplest, but about 15 bytes on each. Not built. |
| Send it until the session has an acknowledgement, and put the log's end into the refusal | Chosen. From then on the batch numbers show a loss. It costs a byte on a batch, and five on an acknowledgement. |

The writer's count of recoveries went too. It was there to stop late copies of lost batches, which their deadlines already do.

That made the first refusal come one round trip sooner, and two tests failed. Both had depended on whether the look-up of a lost table finished first, and they
wanted opposite results. Now the loss is always reported first, and `NOT_FOUND` follows.

## Kafka producers' ids

The design drew a 12-bit tag for each recovery, and stored it. But stored groups and HTTP writers hold a checksum of the encoded record, which a new field would change.
That checksum is an identity already, so the tag is 16 bits of it, and nothing stored changes. An unknown tag counts as older than every loss.

A lost tag equals a given kept one once in 65,536 times. After a recovery an id has 45 random bits, and had 50. Ids of earlier releases count as older than every loss, which costs
a producer that outlives the upgrade needless errors in each partition that it then begins.

## Errors that each client reports

| Client | On `INVALID_PRODUCER_EPOCH` | Now |
| --- | --- | --- |
| Java, librdkafka | Fails the batch, and takes a new epoch | The same code, which programs may catch |
| franz-go | Tells the program nothing, and resends in a new epoch without limit | `UNKNOWN_SERVER_ERROR`: fails the partition's buffered records, and takes a new epoch |
| sarama | Fails the batch, and takes a new epoch | The same, on the new code |
| kafkajs | Fails the send, and keeps the fenced epoch for good | Goes on: other records under a refused batch's number count as a new epoch |

Unknown clients get the new code, because franz-go's name can be configured. `INVALID_RECORD` would also be final, but it says that nothing was saved.

All five wrote a record every 20 ms, to a hashed and to a pinned table, on three real nodes, through a restore and then a forced recovery. Each lost 131 to 450 acknowledged
records each time. Each one's next report was a failure, none saved a record twice or out of order, and all were writing steadily within 11 s. Before, franz-go and kafkajs were still stuck after 60 s. Only Java's and librdkafka do this in the build's tests.

## One failure in place of five for each node

An intake whose shard went back took its marks for lost, and refused blindly all that a producer might have had under way. A smaller count [saves batches twice](bugs/clock-ahead-saved-a-batch-twice.md).

But marks are committed before any shard gets a part. They are incomplete only if some shard has a part with a higher number than the intake's log, and the intake can ask that. A backup of one moment
never has such a part. On three real nodes, a restore failed 60 of sarama's sends to four partitions, and now fails 4.

The blind count remains if a forced recovery loses rounds whose parts survive elsewhere, or a shard does not answer within 2.5 s. An old batch and a new one can then be the same bytes to the intake. Only a search of
the shards' history for each batch's records could tell them apart, and that was not built. So the busy producers of `KafkaProducersTest`, which are in just that case, still give librdkafka's name.

## HTTP writers

A writer's id is fixed when it is made, so it cannot follow its acknowledgements. The series found no fault in it. Reading found one: the id's point in the log, which shows a rollback of whole disks,
was checked only while no recovery had followed. So another shard's recovery hid the rollback. It is now always checked.

A write still waits only 250 ms for that check, so that one shard's outage stops no writes to the others. That matters only after a rollback that nobody announced, which writers from before the snapshot cannot notice at all.

## Needless errors

The claim was that a lost write and an unsent one leave the same survivors. It holds for an HTTP writer and a Kafka producer: their numbers run across shards, so a shard that lacks one cannot know whether it ever had it.
A shard that has the very last number could spare that writer, but that is one case among many. It does not hold for the Java writer, which knows its position.

## One judge

`LossJudge` took over the checks of cursors and batches, and the verdicts of the other classes. Those remain as callers that gather questions or cache answers. Kafka offsets are still judged by `Numbering`,
which clients need too. An intake still counts the recoveries that it has dealt with, and relies on its shard's note to give a recovered catalog back the ones that it lost.
