# A consumer that was loading a compacted topic missed keys after a loss

**Found by** an independent test. A consumer at offset 500 went on after a restore with no error, and ended with 700 of 1,000 keys.

**Cause.** It had been spared records that later ones had replaced. The restore took the later ones, and made the old ones current again, behind its offset.

| Option | Verdict |
| --- | --- |
| Refuse offsets between the beginning and the end of what was kept | A consumer that begins after the loss has the same offsets, and could never resume. |
| Record how far the topic was compacted | What matters is how far the lost history compacted it, and that record is lost with it. |
| Send such a consumer the whole topic again under new offsets | No error and no loss, but it repeats records in silence, and takes keys back to older values meanwhile. |
| Give all records new offsets, and refuse every old one | Tried first. It also stops consumers that had read everything, and every group that a backup restores. |
| The same, but take old offsets that are known to be sound | Built. |

**Fix.** The record of a restore or a recovery lists the topics that are compacted then, so later settings renumber nothing. In those, the new era's offsets begin at the first record. A fetch takes an old offset only at the beginning and at the kept end. A group's offset is translated if its commit is older than what was lost.

Two things followed. A consumer at the kept end would wait to reach the new end, so it is sent a batch without records. And no batch may span the kept end: all its records have higher offsets than the consumer's, which took them for new. The test of two losses found that.

**Cost.** Consumers without a group that were behind get the error, also where nothing was lost. So does a group that was behind and committed after a recovery's safe point. A library of 0.7.0 cannot seek a group in such a topic. A loader that had stopped exactly at the kept end cannot be told from a consumer that had read everything, and is in `docs/limits.md`.

**Test.** `CompactedRestoreTest`, and the two restores in `CompactedGroupsTest`. `CompactedTopicsTest.offsetsOutlastARestoreWhoseMomentHasLeftTheHistory` now expects the new offsets.
