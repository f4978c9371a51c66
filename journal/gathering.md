# From the writer to the proposal

**Problem.** A trace of 0.5.0 showed proxies and leaders waiting for senders that had nothing: 1.6 ms of a mean of 7.4 at a tenth of Tidewell's rate. `Gather` waited for each
sender of the last two rounds. Of 64 writers at full rate and a tick of 2 ms, one is empty in 44% of rounds (computed).

Figures are single runs of 7 to 8 s on a 32-core virtual machine that ran nothing else, but whose host was at times busy. Three nodes have one log.

## Whom a round waits for

| Option | Verdict |
| --- | --- |
| Wait 0.4 ms at most | An earlier prototype's. Not taken: each late thread of writers would make a second entry, and a second message to every reader. |
| Senders promise the next round, and send an empty message if they have nothing | Not built. It is exact for busy senders, but light ones promise nothing, and the first of them would make an entry alone. |
| Propose at a fixed point of the tick | Not built. The right point depends on the network, and what misses it waits a whole tick. |
| Count the senders | **Chosen.** Who has something differs, but how many is steady. A round goes at the most of the last eight rounds, or near their fewest after 0.1 ms of silence. |

The leader's `gathered` stage now has a median of 0.03 ms at full rate, and 0.01 ms at a tenth. That understates the wait, since the proxy's own gathering is part of `arrived`. In `GatherTest`, 198 or more of 200 rounds go as one batch within
0.1 ms of their last sender. The change was not timed by itself on a cluster.

Further batches of a round were limited to eight, which at a tick of 1 ms is no limit. They now come out of a budget: one in 2.5 ms, or in three quarters of a shorter tick.

## What else was tried, at Tidewell's rate and a tick of 3 ms

| Change | Wait p50 / p99, ms | Server cores | Verdict |
| --- | --- | --- | --- |
| Straight to a lone leader, against through proxies | 10.0 / 18.0 against 9.9 / 19.6 | 4.7 against 5.1 | Kept, for the cores |
| [Answering writers in turns](../experiments/answers-in-turns/README.md), against each tick | 10.0 / 18.0 against 9.4 / 17.9 | 4.7 against 4.6 | Dropped. I had expected 0.2 cores, and the median acknowledgement went from 9.7 to 13.1 ms. |
| Answering at 40% of the tick instead of 90%, so that answers do not meet the next batches | `arrived` 3.59 against 3.63 | | No gain |
| Encoding up to 256 KiB on the loop, against 64 | 8.4 / 20.4 against 8.1 / 16.8 | 5.5 against 5.4 | `encoded` fell from 0.50 to 0.33 ms, but there were half as many entries again |
| No socket threads | 9.7 / 18.7 against 8.1 / 16.8 | 3.9 against 5.4 | Cheaper, but two loops were about 90% busy |

The last three rows are of later code, in which followers serve and blocks are raw.

## What is left

At 3 ms, `arrived` is 3.6 ms. Half a tick is 1.5, and the benchmark hands over its writes every 0.5 ms. Its 64 writers share four threads, each of which works for 0.6 ms of a tick and waits 0.3 ms for a core.
The hop through a socket thread costs about 0.4 ms. Threads wait for cores although half of the machine is idle: the journal's did so for 0.1 ms at each wake-up.
