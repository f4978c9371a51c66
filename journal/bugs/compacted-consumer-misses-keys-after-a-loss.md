# A consumer that is loading a compacted topic misses keys after a loss (open)

**Found by** an independent test. A consumer at offset 500 went on after a restore with no error, and ended with 700 of 1,000 keys.

**Cause.** It had been spared records that later ones had replaced. The restore took the later ones, and made the old ones current again, behind its offset.

| Option | Verdict |
| --- | --- |
| Refuse offsets between the beginning and the end of what was kept | Not built. A consumer that begins after the loss has the same offsets, and could never resume. |
| Give all of a compacted partition new offsets at a loss | Tried. The consumer gets the error, and new ones can resume. But the error also stops one that had read to the kept end, and by the code every group that a backup restores. |

The second can be finished. The catalog must record which topics were compacted at the loss, or a later change of settings would renumber them. The kept end needs both offsets, and a restored group's offsets, which are safe, need translating.

**Test.** `CompactedRestoreTest`, whose first test is expected to fail. The other two hold a fix to what works today.
