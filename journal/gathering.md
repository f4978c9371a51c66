# Whom a round waits for

**Problem.** A trace of 0.5.0 showed proxies and leaders waiting for senders that had nothing: 1.6 ms of a mean of 7.4 at a tenth of Tidewell's rate. `Gather` waited for each
sender of the last two rounds. Of 64 writers at full rate and a tick of 2 ms, one is empty in 44% of rounds (computed).

| Option | Verdict |
| --- | --- |
| Wait 0.4 ms at most | An earlier prototype's. Each late thread of writers would make a second entry, and a second message to every reader. |
| Senders promise the next round, and send an empty message if they have nothing | Not built. Light senders promise nothing, and the first of them would make an entry alone. |
| Propose at a fixed point of the tick | Not built. The right point depends on the network, and what misses it waits a whole tick. |
| No gathering | Lost. With direct writers at a tenth of the rate, p50 / p99 went from 11.9 / 22.4 to 19.9 / 43.4 ms, on 0.5 more cores. |
| **Count the senders** | Chosen. Who has something differs, but how many is steady. A round goes at the most of the last eight rounds, or near their fewest after a short silence. |

In `GatherTest`, 198 or more of 200 rounds go as one batch within a twentieth of a tick of their last sender.

**On a cluster at full rate it has not shown a gain.** With the two rules taking turns, 24 nodes had 21.9 / 42.9 ms on 5.7 cores, against 22.4 / 40.7 on 5.2 with the old one. In four runs on hosts that withheld
up to 15 cores, the old rule's p99 was as good or better. A round with one late sender teaches the new rule to expect fewer, and 0.1 ms of silence then cuts the next rounds into several entries.
So the silence is now a twentieth of the tick, which is 0.1 ms at the shortest. Neither that nor the light load, for which the rule was made, was timed by itself.

**Stragglers** get further batches out of a budget, which was first one in 2.5 ms. On 48 separate servers with a tick of 20 ms, a leader then synced 270 times a second: the writers' batches
straggled over 5 ms, and a long tick saved nothing. They are now at least a quarter of a tick apart. That change was not timed by itself.

**Light writers.** 27879dc0 kept a writer to the tick unless it had been quiet for 20 ms, so that 64 light writers would not make 700 rounds for 500 ticks. It never showed a gain there.
Here, at a tenth of the rate, it gave 12.3 / 24.1 ms against 11.7 / 23.0 without it, on the same cores. It delays a writer that writes every 10 ms, so it was taken out again.

These figures are medians of the seconds' own, from [switches](../experiments/tick/README.md) that took turns within a run. The host withheld about three cores.
