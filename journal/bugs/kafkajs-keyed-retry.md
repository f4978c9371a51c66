# Idempotent kafkajs producers saved records with keys twice, and both sends succeeded

**Found by** a tester. One way to it stays, which is the client's doing.

**How it showed.** 24 producers were each shared by 16 tasks, and each node was killed once. In two runs 16 and 20 acknowledged records were saved twice. Release 0.4.0 repeated 1.

**Cause.** Send A is saved as number n, and its answer is lost. kafkajs takes n back, and gives it to other sends while A waits. Since [reused numbers are taken](kafkajs-keyless-retry.md),
one of them replaced A's checksum. A's retry then came as n + 1, the expected number, and was compared with nothing.

**Fix.** Whenever a producer reuses a number, its mark keeps the checksums of its last five batches for 15 minutes. A batch that matches one under another number is refused.
It is not called saved, since it may be a new send of equal records. In four runs of the tester's script, none of 190,231 acknowledged records was repeated or lost.

**Cost.** 41 to 52 sends failed with `INVALID_RECORD` in each run, and such a send may be saved. For those 15 minutes the producer cannot send an equal batch to that partition on purpose.
A producer with over 256 such checksums in one partition is fenced. A mark has one more field at its end.

**What stays** (from reading kafkajs). Its lock is per broker. If send B takes n and hangs at the dead node, A's retry reaches another node as n + 1, and Braid has seen no reuse.
A producer that got A's answer and sends equal records again sends the same bytes, so a refusal would fail correct programs of every client. Sends that do not overlap are safe from it.

**On Kafka 4.4,** two overlapping sends of one key and one lost answer are enough: one record was saved twice, the other was lost, and both sends succeeded.
Under [the same script](../../experiments/kafka-client-faults/README.md) Braid saved one once and failed the other. The manual tells users to await each send.

**Test.** `WritingTest.retryWhoseNumberWentToOtherRecordsIsNotSavedAgain`.
