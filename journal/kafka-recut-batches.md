# Telling a Kafka producer's retry from a new send

**The problem.** Independent tests showed [five wrong answers](bugs/recut-batches.md). Two pull against each other: a record that comes again in a new epoch must be
refused if the client retries it, and taken if the program sends it again. The bytes are the same. So are those of sarama's retry, cut anew, and of kafkajs's new records under an old number.

**The rule.** A client sends a batch again only after a retriable answer, or on a new connection. So what a connection has answered for good is not retried on it.
Each batch carries what its connection has answered (`SentAnswers`), and the intake judges by that. Without such evidence, Kafka's rule holds: a number below the expected one is a repeat or an error.

| Question | Option | Verdict |
| --- | --- | --- |
| Who may reuse a number? | Clients named kafkajs | It names no software, and programs set their own `clientId`. |
| | Its version of the request, and fields of its batches | Other clients share them, and a wrong guess saves records twice. |
| | **One that uses a number again after its final answer** | Chosen. sarama moves on instead. |
| When does a resend pass? | After some refusals | Any number of them can be lost. |
| | Acknowledge it unsaved | Loses new records that equal the last in every byte, as a load generator's do within a millisecond. |
| | **Once its refusal has left on the same connection** | Chosen. One refusal ends one trace, so equal batches are each refused. |
| How is a piece of a saved batch known? | A checksum of each record | Exact, but a mark of five batches of 10,000 records would take 200 KB, and is written in every round. |
| | Its first timestamp is not later than the saved ones | A flood has many records in a millisecond, and librdkafka's partitions would refuse each other for ever. |
| | **It is shorter than a saved batch, and within its timestamps** | Chosen. Acknowledged batches do not count, which ends that cycle. |
| What of a batch that straddles the expected number? | Save its end | Calls its start saved with no proof. |
| | **Refuse it, and let the producer pass its numbers** | Chosen. On Kafka, sarama 1.22 would be out of turn from then on. |

Only the chosen options were built. The others were reasoned about, from the clients' sources.

**What it rests on.** A client closes a connection on which a request has timed out. Java's does, and so does librdkafka unless `socket.max.fails` is changed.
