# Kafka producers when their state is lost or forgotten

An [intake](kafka-writes.md) trusted three things: that its own log never goes back, that its targets' logs do not, and
that stamps measure time. Each failed in the simulation, and `KafkaProducersTest` has the stories.

| Event | What 0.3.0 did |
| --- | --- |
| The intake's shard is recovered by force | It forwarded an old round, the targets answered `CONFLICT`, and it retried for ever. |
| A target is recovered by force | The next leader forwarded acknowledged parts again, after newer writes to their keys. |
| All disks are restored | A running producer's next batch was out of turn for ever. |
| A younger producer has been forgotten | An older one's second batch was adopted, and its first was then called saved. |
| A clock jumps ahead | Live producers were forgotten, so a retry was saved twice. Afterwards none expired. |

## How to tell a producer

This was read from the Java client's `TransactionManager` and `Sender`, and librdkafka's `rdkafka_request.c`.

| Answer | Java | librdkafka | Why not |
| --- | --- | --- | --- |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Takes a new epoch and sends again, silently | Fatal for the oldest batch | Repeats, and nobody is told |
| `UNKNOWN_PRODUCER_ID` | The same | The same as Java on a first attempt, else fatal | The same |
| Accept the gap | Goes on | Reports an earlier batch that is in doubt as delivered once a later one is | Success for what is not saved |
| Refuse the id for good | Every batch fails | Every batch fails | Exact, but writes do not go on |
| **A final error**, `INVALID_PRODUCER_EPOCH` | Fails the batch, takes a new epoch | The same | Chosen. `ProducerRecoveryTest` runs both clients. |

One error is not enough. With the new epoch a client numbers its other unanswered batches again, and they may be saved
already. Where the marks survived, their checksums show which these are, so a producer with nothing under way gets one
error. Where the marks are lost, any batch may be one of them. A client has five in flight and each refused epoch fails at
least one, so five epochs are refused. That costs an idle producer five needless errors in each partition, for 15 minutes
after the recovery. The alternative was to report as saved once what is saved twice. Counting batches instead of epochs
would fail fewer, but counts a batch twice if an answer is lost.

I had taken librdkafka's renumbering to be harmless, because every partition is fenced after a recovery. The audit showed
otherwise: with six shards recovered one after another, 56 records were saved twice. A partition that had passed its
fence saved a batch whose answer timed out, an error in another partition raised the epoch, and the batch came again as
number 0. So any new epoch that begins with one of the last five batches is fenced. That checksum covers the timestamps,
or a producer of equal records could fail in two partitions by turns for ever. The batch is refused and not called saved,
since it may yet be another with the same bytes. The simulated producer now renumbers in either client's way.

"The last five" was wrong too, which one seed in 100,000 showed (4021168). A client has five batches in flight on each connection, not in all. Two
waited at one node while six later ones passed through another. After the recovery the first was refused, and the second came again as number 0 of a new
epoch, too old to be recognised. I had guessed at the 45 recoveries that followed each other, but one is enough.

| Option, all reasoned about and only the last built | Why not |
| --- | --- |
| Keep more checksums | Any number is too few, and a mark is written again in every round. |
| Keep five for each connection | Exact, but the intake does not know connections, and a mark would grow with them. |
| Always refuse five more epochs | Six errors in each partition for every producer, also an idle one. |
| Doubt every new epoch whose timestamps are not later | With constant timestamps, librdkafka's partitions could fence each other by turns for ever. |
| **The same, but only after a fence** | Chosen. A mark keeps the latest timestamp that it has taken. A batch with a later one is new whatever the clock said; a wrong clock only costs errors. |

A Java producer that takes a new epoch by itself, after its delivery timeout, is still judged by the last five. Kafka would repeat all of them.

Targets could make this exact by keeping each producer's last number. That is the lane for each producer and partition that
the intake exists to avoid.

A producer without a mark may have lost it, so its id says how many recoveries preceded it. The rest of the id is random:
it used to be a stamp of shard 0, which can come again after a restore.

kafkajs never takes a new epoch, by its handling of sequence numbers, so its program must make a new producer. That was
not run.

## A restore that nobody announces

The intake sees only a gap, as when a batch overtakes another. Both clients resend their oldest batch first, so a gap is
given up when the same batch has come five times over 10 s and nothing earlier has. The timer can only turn waiting into
an error.

The first design missed a case, which about 1 random run in 300 and the audit both found. A round that is open in the
backup is finished and acknowledged afterwards, lost by the restore, and forwarded again, now after newer writes. A restore
looks like a restart, so the rule must be harmless after every power cut.

| Option | Why not |
| --- | --- |
| Drop open rounds after a cold start | Every power cut would leave half batches and fail producers. |
| Targets wait, and rounds of an intake that is late are dropped | So would every restart in which some nodes are slow. |
| Targets wait without end | One lost shard would stop all writes. |
| **Targets fetch the parts first, and wait 30 s at most** | Chosen. A part is out of order only after a restore, if its intake is later than that and the restore is not announced. |

A target waits only for intakes that have left a register in it, so a cluster without Kafka producers never waits. That
costs each new leader of an intake one more round trip before its first round. At first only writers waited. In 3 of 20,000
runs a reader then reached "now" just before such a part was saved, so closing a stamp waits too.

## Forgetting

Idleness is now measured in the intake's uptime, which each entry carries forward from the leader's monotonic timer. It
lags when leaders change, which only makes forgetting later.

A forgotten producer leaves a hash of the batch that it would send next: 8 bytes instead of about 110, for the last 32,768.
It goes on at once if its batch matches, and nothing else is adopted. One whose hash has gone too gets the error for a gap.

The count of epochs assumes that each refusal reaches the producer. librdkafka can also leave an epoch because of another
partition while that answer is lost, so enough lost answers during one fence can still let a batch through twice.

What still rests on time: a retry is assumed to come within 15 minutes. Kafka assumes a day.
