# A consumer that was loading a compacted topic missed keys after a loss

**Found by** an independent test. A consumer at offset 500 went on after a restore with no error, and ended with 700 of 1,000 keys.

**Cause.** It had been spared records that later ones had replaced. The restore took the later ones, and made the old ones current again, behind its offset.

**Fix.** A replaced record is left out only once its replacement is older than three quarters of the topic's history. A shorter loss then hides nothing, and changes no offset. A longer one gives the partition new offsets and refuses all old ones, but a group with an early enough commit gets its record's new offset. [The decision](../compacted-topics-after-a-loss.md) has the options, and an attempt that was undone.

**Cost.** The values hold up to three more rows of a key, and a topic whose keys change is rewritten up to four times in a retention, not once. Idle shards log about eight entries in a margin, or without one an entry every 10 s. After a long loss, consumers with their own offsets must reload though they may lack nothing. Under a size limit or with moves allowed, that holds for every loss. A library of release 0.7.0 cannot seek or skip a group in such a topic.

**What is left.** The margin is taken from the settings that outlast the loss. If a shorter one was set and lost, the cluster is byte for byte one in which it was not, so only refusing every offset after every loss could tell the consumer.

**Tests.** `CompactedRestoreTest`, and two in `CompactedGroupsTest`. The cases within the margin fail without the kept rows. With real programs, librdkafka was told after a restore and after a recovery. Within the margin, Streams' tables, global tables and Connect went on. Beyond it, so did Connect, and the global table at its second start, while a table whose group had committed too late got the error.
