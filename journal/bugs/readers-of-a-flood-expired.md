# Readers of a flood fell behind until they expired

**Found by** the audit's first `heavy`, which was then [reshaped](../audit.md#five-more-scenarios-and-the-run-after-them). **Open on machines without spare cores.**

**How it shows.** That form is back as `broad`: six nodes, 6,000 values of 5 KB a second, and a retention of 40 s. At that rate the journal no longer keeps segments, so
it waits one retention where it waited for their deletion. It failed in these runs, all on 28 cores that others shared. No write was lost, no answer was wrong, and each reader was told.

| Seed | The machine's load | Expired | Healthy waits |
| --- | --- | --- | --- |
| 2492, 2493 | 80 to 160 | All but Kafka's, as at first | Over 1 s |
| 2493, twice, with a thread that logged progress | About 50 | The reader of HTTP pages | Under 0.4 s |
| 2492, 2493 | About 55 | That one, and the one that trails by 15 s | Under 0.4 s |

**Cause.** Not shown. On the starved machine the readers lost ground before any fault, and their threads mostly waited. A reader of the whole feed got about a
quarter of what Kafka's got from four streams, which fits the window of 512 KiB that each stream has on each hop. The reader of pages waits for each page of at most 4 MiB and then
pauses 30 ms. It never reached the rate of the writes. Where the trailing reader expired too, it was within 5 s of the same place, and over 45 s behind. When it kept clear of that
reader it read at twice the rate of the writes. So a shared read may still [hold it to the slower pace](fast-reader-held-to-a-slow-team.md).

**Tried.** With windows eight times as large only the reader of pages expired. But the load had fallen, and the next run did the same without them, so they were not kept.

**With cores to spare it passes.** At a load of about 30 on 32 cores, seeds 2492 and 2493 passed with no expiry at all. Beside `heavy`, the reader of pages expired with seed 1. At a load of 70, a thread that logged progress showed the live readers
getting about 40% of the writes from the start. On an idle machine a benchmark of one stream over all shards, at 72 MB a second of values, had live waits under 80 ms, and a late team
caught up at 2.7 times the rate of the writes, in three runs. So the cause is most likely the fixed window of each hop, when a round trip takes tens of milliseconds.

**Test.** `testing/audit/run --scenarios broad --seed 2492`, and 2493. Only the expiry of the reader of pages counts as expected.
