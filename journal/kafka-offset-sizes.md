# Offsets that JavaScript can hold

## The problem

An era was 10^15 offsets, and doubles are exact to about 9 × 10^15. A node-rdkafka group on a feed whose name had been used twenty times reread the same three records at each start.
Reading the code showed worse: each recovered shard began an era, so one `recover all` of twelve shards took a feed of one stream past the limit, and every later feed inherited those eras.

## Options

| Option | Room | Verdict |
| --- | --- | --- |
| Refuse to create a feed past the limit | 8 reuses | A recovery cannot be refused. |
| Fixed eras of 10^12 | 9,000 | A stream of 100,000 changes a second fills one in four months, and a restore could not tell its lost future's eras from its own. |
| **One random jump of 10^13 to 10^14 for each command** | 90 commands at least from offset 0, 50 from the highest beginning | Chosen. |

A jump need only exceed what a stream can lose, not what it holds, if an offset is decoded with the positions at which the eras begin. `OffsetBasesTest` has streams longer than any jump.
A new feed ignores earlier eras, so creating one is the way out of any high offsets.

The price: a jump has 9 million values where a shift had 90 million, and a name can be reused 200 times, not 8,000. A dropped feed's offsets are sure to be refused only if
its partition had fewer than 10^13 changes.

The jump is stored as a negative shift. A new field would have changed the checksums of recoveries, which groups have stored.

## Spark: not solved

With `maxOffsetsPerTrigger`, Spark adds its limit to its offset and fetches there. After a recovery it asked for 743 in a partition whose gap began at 494.

| Idea | Why not |
| --- | --- |
| Serve offsets inside the gap | A consumer that read 249 lost records sends the same bytes. Spark would also need 10^11 batches to walk the gap. |
| No gap if nothing was lost | One survivor cannot know that. The other nodes may return only after new offsets have been given out. |
| Decide on the gap when the first new offset is asked for | It helps only if no Kafka client runs until the dead nodes are back, and then no recovery was needed. |
| A gap no larger than what could have been written since the safe point | Still about 10^9 offsets, and a million batches. |
| No gap for a topic that has opted in to skipping | It must be chosen before the recovery, and deleted records are known by offsets that must never come again. |
| Name the recovery in the error | The answer to a fetch has no text. |

These were reasoned, not built. The node's log now names both ends of the gap. A query with a new checkpoint and `startingTimestamp` then read 2,000 records, as many as were written after the recovery.
