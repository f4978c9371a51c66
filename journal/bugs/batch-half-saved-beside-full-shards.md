# A plain Kafka batch was saved in part beside full shards, or saved though it was refused

**Found by** a review, and the second part by a tester.

**How it showed.** With half of the shards full, a batch was saved in the others and failed for good. With one disk full and another node paused, a few records
that got `KAFKA_STORAGE_ERROR`, which says that nothing was saved, were in the table.

**Cause.** A frontend learnt of a full shard only by writing to it. And it took the refusal of a batch's last copy for that of all, though an earlier one's answer was lost.

**Fix.** Before a batch for several shards begins, each that has not just taken a write is asked for room (`Rooms`). If a disk then fills under the batch, the
rest waits for half of the request's timeout, and at most 15 s. `DISK_FULL` after a copy in doubt becomes a timeout, which leaves open whether it is saved.

**Cost.** A plain batch after a rest of 250 ms takes one more round trip. An HTTP write in that doubt gets 503 where it got `DISK_FULL`.

**Left.** A batch under which a disk fills and stays full is still saved in part, and its error says so. A shard cannot take back what readers have seen, and
cannot promise room on its followers' disks. To finish the batch later would put it behind the producer's retry.

These were reasoned about, and not built:

| Option | Why not |
| --- | --- |
| Let the rest use the journal's spare files | They are what lets retention free a full disk, and they run out too. |
| Answer with a timeout, so that the client retries | The saved part is then saved again, with no error, and perhaps over newer records. |
| Send plain batches through an intake | The rest is then saved whenever there is room, behind the retry and newer writes. |
| Hide every part until all are stored | Exact, but it needs a commit across shards, in which one full shard holds up the readers of the others. |

Only the last of these is exact, and it is the one fix left. With any other, one shard has shown its part to readers before the other is known to have room for good.

**Test.** `KafkaFullDisksTest`.
