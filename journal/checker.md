# Checking every delivery without remembering any write

**Problem.** Tidewell makes 9 million deliveries a second, and the growth target 3 million writes a second over tens of
generator processes. A table of writes by id costs a cache miss for each delivery, and no process could hold it.

**Options.**

| Option | Why not, or why |
| --- | --- |
| A table of all writes, and a bitmap for each team | Names the exact write at fault, but cannot be split over processes. Not built. |
| Only a sum of fingerprints | Merges, but says nothing of order, and nothing until the end. Not built. |
| A position and a sum for each partition (chosen) | Order and gaps fail at once, by partition and number. Content is judged at the end. Both merge. |

The due time is in the value's id, so timing needs no table either. Deletes needed a header for it.

**Cost.** `CheckerSpeed`, in thread CPU time, on a machine with a load of 40 to 65 on 32 cores: 78 to 168 ns a delivery
with CRC-32C, 64 to 139 ns with a multiply-and-rotate hash, and 57 to 99 ns with no checksum. I expected the checksum to
dominate; the profile put the largest share on the cache miss for the partition's state. The ranges overlap, so the
JDK's CRC stayed.

**Wrong guess.** One lock for each team seemed free. With Kafka's thread for each consumer on a full machine, the thread
that prints progress was held up for about 20 s, so the lock could have added to Kafka's waits. Where nothing moves, such
workers now have a checker each, merged like those of different generators.

**Many generators.** They follow one of them, which keeps the clock and merges. A tree was not built: 80 processes on five shared
cores made a run and its report, with 307 MB in the merging one. The others' histograms stay packed until they are added. Each
follower has a thread there, since admitting them in turn let one late greeting hold up all, and end the run after 5 s.

**Given up.** Between generators, "acknowledged before sent" covers a sample of partitions. Checking all would mean
sending the times of every write to one place.
