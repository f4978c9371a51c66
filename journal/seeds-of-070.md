# The last seeds of 0.7.0

A failing seed counts as a bug, and each open bug must be listed with a test. This is what became of the seeds that were open at the freeze, and of the final campaign on bf019341.

## An erasure that took a minute

In 89202445 and 89202585, on ff87bab8, nodes said for about a minute that they were clearing their journals. The manual promises a minute for all of an erasure.

Both were replayed with each part of the journal's answer printed. The erasure's own segments were released within seconds. But the answer also required that no spare file at all was waiting for zeros.
Both seeds have a retention of one second, so retention began a new purge about every second, and each purge zeroes all spare files again. The cleanup asks about every second too.
So a node could be asked at the same point of each purge, until the two timers had drifted apart. The slowest nodes gave that reason alone in 55 to 60 of about 65 rounds.

**The release does not have this bug.** 1ccf5331 numbers the purges, and lets each wait only for its own files. It was written for other seeds, and ff87bab8 lacked it.
With only `Journal` and `Spares` replaced, both seeds pass. That alone proves little, since the runs then take another course.
The fix had no test. `JournalTest.aPurgeIsDoneOnceItsOwnFilesAreBlankThoughAnotherHasBegun` passes, and fails once `Spares.isErasing` ignores the number again.
So nothing is listed, and the manual's minute stays.

My first guess was an idle node that released nothing until the purge that comes 60 s after its start. The first trace showed the segments' numbers rising every second.

## A number that two restores gave twice

Seed 89001080 with `--moves` had an excuse in the check, which was taken out again. The bug is open, and is listed with a scenario in `WritersAcrossMovesTest`.

My first scenario restored twice and moved once after each, and the writer was told in time. Each restore leaves out a random count of numbers, so the shards were 286 and 338.
The scenario now restores and moves until the numbers meet. The writer's next write then succeeds, and only a write to the lost slots gets `WRITER_FORGOTTEN`. With another number, as in its twin, the first write gets it.

## The campaigns

| Code | Seeds | Result |
| --- | --- | --- |
| bf019341, the default mix | From 92000000 | 2,000 had passed and none had failed when this was written. |
| bf019341, with `-Dbraid.erasures=true` | 200 from 93000000 | All passed. |

Both ran before 1bd6fc22 took back the cut of a table, so neither is of exactly the released code.
Seed 89200789, a needless notice of removed changes, was not replayed. It has the symptom of a listed bug.

## A second reading of `TickTest`

The test compared the sixth and seventh second under a crowd. It now watches sixteen, which had 334, 286, 285, 284, 286, 285, 323 and then 331 to 334 pages.
It is stricter in that every second must be in range, and fourteen must hold steady. It is looser in that it allows one step in the seventh second, in either direction. A tick that keeps swinging still fails it.
