# A read from earliest did not say that a flood had removed its changes

**Found by** a tester of 0.5.0's clients (07, later the case flood-evicts-another-table).

**How it showed.** Under `retention.size`, one table's flood removed another's young changes. `tail --from earliest` printed the rest, and no word of it.

**Cause.** A shard's files hold all tables, and a start at `earliest` did not ask why changes were gone.

| Option | Verdict |
| --- | --- |
| Keep the quiet table's changes | Not built. A trim would have to rewrite files, also on full disks. |
| Refuse the start, as for Kafka | Not built. Under a steady limit nobody could start there. A start by time already gives that error. |
| Report that the shard was trimmed | Not built. Every table would be told, also one made since. |
| Report the last removed change of the reader's partitions, if it is beyond the shard's `Lapse` | Taken. |

**Fix.** Once the start is fixed, each shard is asked for that change. Its time reaches `trimmedBySize()`, the header `Braid-Trimmed-By-Size` and `tail`'s error output.

**What stays.** The changes are still removed, as the limit asks, and a program that does not look learns nothing.
It can say too much: a reader of several streams is judged by all of the feed in their shards, and a prefix feed by its partitions. The removed change may by now be past retention. Once the limit is lifted, the clock must call the trim young.

**Cost.** One more question to each shard for a start at `earliest` after any trim, and a field in a group's record.

**Test.** `UnevenTrimsTest.onlyReadersOfWhatAFloodHasPushedOutAreTold`. It uses the new methods, so it was not run without the fix.
In the case, `tail` told of it 3 times of 3, and was silent in the control.

**Groups.** At first only the worker or request that made a group was told, since the notice came from its own search for the start. A seek, and all later workers, heard nothing.
The coordinator now gives it from the group's record, with a seek, a join and each HTTP read, for as long as a stream's checkpoint is still reading from the earliest. Telling for ever would alarm each restart.
That adds a field to four messages. `UnevenTrimsTest.groupThatIsSoughtToTheEarliestIsToldOfAFloodUntilItHasCaughtUp` fails when `GroupRecord.trimmedBySizeMillis` gives 0.

**Kafka's consumers.** A tester (tclients/01) got 20 of 220 records and no error, where all removed ones came before the kept ones: only kept records behind a removed one caused a refusal.
For one session the manual's "are refused" was cut to "differ". It is back. Each shard now says whether size took a change of the partition within retention, and the earliest offset is then 0, which has expired.

- The manual's other promise stands: a feed with a stream for each shard is read from whatever is kept. Making one is how a consumer asks for that, and it gets no notice, since Kafka's protocol has none.
- `group seek --to earliest` still moves a Kafka group there, and now prints the notice.
- A group that resumes is not refused for what was removed before it joined.

**What that costs.** While the limit trims a table, its topic refuses every start at `earliest`. That is new for pinned tables, which Apache Kafka would serve. The refusal [ends with their retention](earliest-was-refused-long-after-retention.md).
A new group at `latest` starts at the end when it asks, and not at its join, if size has emptied the partition. One that adds such a topic can get the error.

**Tests.** `UnevenTrimsTest.soIsOneWhoseRemovedChangesAllCameBeforeItsKeptOnes` and `KafkaStartsTest.norBehindRemovedOnesUntilItIsSoughtThereAndTold` fail without it.
The first was expected to fail, and demanded the refusal of a feed with a stream for each shard, which its neighbour forbids. It now asks a table's topic, with one shard and with two.
On real nodes, librdkafka got the error from a hashed and a pinned table. Groups with commits or at `latest`, a later table, the feed and a sought group read on.

**Still open.** A feed with a stream for each shard is as silent as before, also for someone who chose that number of streams for another reason. So a second reader put the old expected failure back, as
`UnevenTrimsTest.aKafkaConsumerOfAFeedWithAStreamForEachShardIsToldWhatTheLimitHasRemoved`, and listed it. It cannot pass while such a feed is the only way to ask for what is kept.
