# Feeding the third copy in bulk

**Problem.** On 48 nodes, each of the 32 followers woke for every tick's entries, synced them, acknowledged them and applied
them. A commit needs only one follower of two. And a follower that applies 30 changes and goes back to sleep pays for cold
caches every time: the profile was flat, with lookups in small tables among its largest items.

| Option | Verdict |
| --- | --- |
| Every follower gets every entry at once | As it was. The commit takes the quicker of two. |
| The spare gets entries at once, and puts off its sync | Not built. It would still wake for each. |
| The leader holds the spare's entries back, and sends them at once when a commit is slow | Taken. 90 ms, 256 KiB, or 4 ms without a commit. |
| `O_DIRECT` for the journal | Measured apart, with 40 KB every 5 ms: 217 to 258 µs of CPU a sync against 260 to 281. Not worth aligned buffers. |
| Followers that nobody reads apply in bulk | Taken. 200 ms or 64 KiB, and only while the shard is busy. |

The holding back is done where messages to a node are gathered, not in Raft. To Raft it is a slow network, so no rule of
safety changed. All shards of a cell pick the same spare, the last voter, or both followers would wake anyway.

**Wrong guesses.**

- I expected holding back to help on three nodes too. It doubled the syncs there, from 600 to 1,140 in a test of 200 ticks.
  Every node leads, so every node syncs each tick anyway, and late entries made a second sync. A node that sends entries of
  its own is now never kept waiting.
- At first any follower put off applying if it had applied something lately. Tests of retention and of history reads then
  saw followers behind on a quiet shard. Now it takes five entries in 200 ms.

**Result.** In one run of Tidewell the spares' journal threads took 0.09 core and woke 962 times a second, against 0.26 and
3,552 for the other followers. The whole gain is smaller than I had hoped. Alternating runs on a quiet machine, 15 s measured,
of this change together with [cheaper batches](busy-writers.md):

| Commit | Wait p99, ms | Server cores |
| --- | --- | --- |
| `45ced72` | 36, 37, and 416 with the host stalling | 6.5, 6.7, 8.6 |
| `080e438` | 35, 35, 37 | 6.0, 6.2, 6.5 |

The second commit also had 29 relays in place of 16, which cost about 0.3 core by a count of its messages.

**The price.** For about 0.1 s a write is on two disks rather than three. The promise has always been a majority.
