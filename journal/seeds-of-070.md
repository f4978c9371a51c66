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
