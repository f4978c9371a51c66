# A consumer that is loading a compacted topic misses keys after a loss (open)

**Found by** an independent test. A consumer at offset 500 went on after a restore with no error, and ended with 700 of 1,000 keys.

**Cause.** It had been spared records that later ones had replaced. The restore took the later ones, and made the old ones current again, behind its offset.

| Option | Verdict |
| --- | --- |
| Refuse offsets between the beginning and the end of what was kept | A consumer that begins after the loss has the same offsets, and could never resume. |
| Record how far the topic was compacted | What matters is how far the lost history compacted it, and that record is lost with it. |
| Send such a consumer the whole topic again under new offsets | No error and no loss, but it repeats records in silence, and takes keys back to older values meanwhile. |
| Give all records new offsets, and refuse every old one | Tried first. It also stops consumers that had read everything, and every group that a backup restores. |
| The same, but take old offsets that are known to be sound | Built (`b9e87945`), and taken out again. |

**The attempt.** The record of a restore or a recovery lists the topics that are compacted then, so later settings renumber nothing. In those, the new era's offsets begin at the first record. A fetch takes an old offset only at the beginning and at the kept end. A group's offset is translated if its commit is older than what was lost.

Two things followed. A consumer at the kept end would wait to reach the new end, so it is sent a batch without records. And no batch may span the kept end: all its records have higher offsets than the consumer's, which took them for new. The test of two losses found that.

**Why it was undone.** A new tester broke it in three ways on real programs, each after a recovery or restore that had lost nothing, and each right on 0.7.0.

- A Streams table whose topic is its own changelog ran with 300 of 600 rows, and no error. It restores up to its group's offset, which was an old one.
- A Streams program with a global table could never start again.
- Connect's workers rebalanced without end, since they compare the offsets that each has for the same record.

The first two have small fixes. The third is the design's: one record had two offsets for two live consumers, which the promise on offsets forbids. These take plainer use than the bug, which needs a real loss and a consumer that was behind it.

**Next.** Renumber only where records were really lost and the lost history may have compacted. Or leave offsets alone, and have a fetch show by its leader epoch, which the Java client sends, that it read before the loss.

**Test.** `CompactedRestoreTest`, whose first test is expected to fail. The other two hold a fix to what works today.
