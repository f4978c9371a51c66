# Admitted limits that were tried in the last session (open)

**Found by** the round's review of the journal and the manual. Each row of the table was reproduced in the simulation, is listed, and has a test that is expected to fail. No fix was built.

| Bug | Cause | Why it stays | Test |
| --- | --- | --- | --- |
| JN24: an old cursor of the first layout skips | It has no mark. With a leader epoch it got `CURSOR_UNSAFE` instead, and from before the resize a hand-off. The test builds the cursor by hand, without an epoch. | It equals a cursor of the stream that follows moves. | `IndistinctTest` |
| JN25: a header's null value reads as empty, also seen over HTTP on real nodes | `Header` has no null. Only a salvage prints one. | Programs that follow the manual expect text. | `IndistinctTest` |
| JN29: a token counts hidden feeds | Refusals by number differ. | A reader must learn whether its feed or its right is gone. | `FrontendTokenTest` |
| JN49, DC40: a new Kafka group stays lost | [It asks as a lost one does.](told-group-taken-for-returned.md) | The other choice skips records. | `LostGroupsTest` |
| JN50, DC19: times stand still while a shard is down | A shift needs every shard's ceiling. | Without it a change could have two times. | `OneTimeTest` |
| DC20: a start by time gives too much after the catalog has lost a shift | Shards do not give the shift back. | Both sides of a recovery can use the same stamps for different times, so one list of shifts cannot hold both. | `OneTimeTest` |
| DC38: a prefix feed's cursor expires after a restore | Any recovery voids a `TrimNote`, since it can give up the layouts by which that was made. The message also speaks of a new group, to a reader that has none. | A note of the first layout could probably be kept. But a mistake would turn an error into a silent skip, and no random run has both trims and losses. | `ExpiryTest` |

## Two that needed no entry

- **JN47.** An HTTP read of lines in a group, which had got no lost change, did end with `CURSOR_UNSAFE`. But the recovery had stopped its group, so the next request got that code too. The fix for reads outside groups would gain nothing.
  A waiting worker was told that it had been silent for too long, though its session was an hour, and then that the group was stopped. That was not traced.
- **CD15.** 30 idempotent librdkafka producers spread about 900 single records a second over a new Kafka topic of 4,096 partitions, for 30 s on three real nodes. There was no election. Another table's writes
  took 20 ms at the median and 157 ms at most, against 11 and 42 ms before, on three shared cores. It was one run, and 0.6.0 was not run beside it.

## Three that a second reader took up

- **DC16, the outage.** Reproduced on six simulated nodes, and listed: a shard with its majority takes a write 5 s into the catalog's outage, and none after 70 s. It is the price of a revocation that holds within a minute.
- **DC35, the drill.** Not run, and not listed. A named restore at a live founder's address is a restore, and stopping the newer nodes is what the manual promises of one.
- **JN23.** Not listed. `DebeziumTest` shows that the copy stops aloud. That it is wrong before it stops was not reproduced.

The waiting worker's "silent for too long" is the coordinator's only text for a worker that it no longer has, also after a recovery (`Coordinator.expelled`). That is by reading, and it is not listed.
