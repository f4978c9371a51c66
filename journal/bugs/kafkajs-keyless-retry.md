# Idempotent kafkajs producers repeated records without a key, and then failed for good

**Found by** a tester. The repeats are the client's doing, and Apache Kafka has them too.

**How it showed.** After one node was killed, 10 records were saved twice, and all 12 producers failed every later send with `INVALID_RECORD`.

**Cause.** When a request fails, kafkajs 2.2.4 takes back the sequence numbers of all its partitions, and runs its round-robin partitioner again. Saved records then come
under other partitions and numbers. Braid refused a number that came with other records, which failed the request and took the numbers back again.

**On Kafka 4.4,** the same program repeated nothing, but lost acknowledged records with no error. With three brokers 21, 13 and 8 were missing, and with one broker 0, 0 and 15.
One run of each with keys lost 12 and 5. In two of the eight runs one producer failed for good. Kafka probably takes a reused number for a repeat without comparing the records.
With sends of one record it does repeat: under [a script that loses one answer](../../experiments/kafka-client-faults/README.md), Kafka and Braid both saved the record twice.

**Fix.** The first reuse in a partition is refused as before. Reuses are then taken as new records, until five batches in a row have had none. Records that are saved under another
number of that partition are still refused. In two runs no producer stayed stuck, and 0 and 4 records were saved twice.

**Why the repeats stay.** A send of one record goes to partition 0 and is saved, but its answer is lost. The retry goes to partition 1 with that partition's next number and a new timestamp.
A producer that got the answer, and sends the same value again, sends the very same bytes. To save it repeats in one case, and to call it saved loses it in the other.
Braid could refuse it in both, but would need each producer's last records across all its partitions and intakes. That was not built.

**Cost.** A second failure within five batches of the first can repeat records without a key, with no further error. This fix also [repeated records with keys](kafkajs-keyed-retry.md) at first.

**Test.** `WritingTest.producerThatTakesNumbersBackIsToldOnceAndGoesOn`.
