# Confluent's JavaScript consumer stood still in an expired partition, and was told nothing

**Found by** an independent test. Its other partitions flowed, with no error or log line.

**Cause.** librdkafka reports that error once for a partition, and the binding drops a report that comes behind a record.

**Fix.** Clients that may be such a binding get an empty answer in the place of every second refusal, after which librdkafka reports the next one. Another error code would be reported each time too, but programs are told to look for this one.

**Cost.** Such a client's watermarks of a refused partition are unknown. A program that never runs out of records may hear only after many repeats.

**Test.** `RepeatedRefusalsTest`.
