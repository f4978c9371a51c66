# When a move is worth its wait

Unless it says otherwise, each figure is from one run on a quiet machine of 32 cores, which the nodes share with the clients. `experiments/moves/timeline.py` prints them.

## How many shards for three nodes

`capacity.json` failed with moves on. These runs had fixed numbers of shards. The figures are each second's p99 in ms, once the step had settled.

| Shards | 600,000 a second | 1,800,000 | Taken of 3,000,000 |
| --- | --- | --- | --- |
| 1 | 26 to 34 | 47 to 55 | Fell to about 750,000, with every thread two thirds idle |
| 1, with 16 MiB on the way to a follower and 128 windows on the way to history | 17 to 35 | 37 to 67 | 2,300,000 for 12 s, with the leader's loop 84% busy, and then the same fall |
| The same, with entries of 4 MiB | 20 to 37 | 45 to 55 | 2,600,000 for 2 s, and then the same fall |
| 3 | 28 to 34 | 31 to 46 | About 2,500,000 |
| 12 | 37 to 59 | 44 to 86 | All, at a p99 of 189, on 13 cores of servers and 11 of clients |

**Wrong guess:** that those bounds held one log to 1,100,000 a second. It takes 1,800,000 as it is, and the wider bounds were not kept.

In the fall, batches waited 140 ms at the `WriteGate` and 12 ms behind it. By reading, the gate had narrowed itself for a light writer that did not exist: a batch counts as its first
change's table, so a heavy writer of two tables makes one of them look light. A session that has been in a heavy account now does not count as light. A test shows the narrowing; the run was not repeated.

| When to split | Outcome |
| --- | --- |
| To 3 shards at 700,000 a second, and to 12 at twice that | It has the best of each column above. But the moves then come under the full load, and what a shard takes says too little once it is behind. Two runs on a starved host split at 1,800,000 and never caught up. Release 0.5.0 held that rate there, though not 3,000,000. |
| **To 12 at 500,000** | Chosen. Above that, a replica set has the shards that it had when they were fixed. |

A leader reports such a rate within a second. A set also gets three shards if most entries have taken over 60 ms for 6 s, or a node is 80% busy. New shards get equally many slots, and neighbours the same leader: cuts
that were fitted to one reading left a shard at 1.8 times its share 13 s later. A set merges again after 10 s if the load was only a spike, such as the backlog of a failure, and otherwise after five minutes.

With these rules, `capacity.json` ran in turns with release 0.5.0, for 13 s at 3,000,000 a second, of which the last 5 were measured:

| | p99, ms | Server cores |
| --- | --- | --- |
| Release 0.5.0 | 22,413 on a starved host; 317; 101 | 7.0; 11.9; 11.3 |
| With moves | 1,458; 183; 169 | 13.5; 13.5; 13.8 |

The split cost a longest wait of 300 to 430 ms. **The goal of 50 ms is missed, and a usual second is about twice as slow as in 0.5.0.** Twelve fixed shards were as slow in the first table, so moves are
probably not the cause. The suspect is that [entries are encoded on many threads](one-busy-log.md#encoding), which twelve shards do not need. That was not tried.

`speed/burst.json` goes from 150,000 to 1,500,000 a second. One log took its first second at a p99 of 61 ms. **The split then cost a longest wait of 983 ms**, of which the move's own steps were 106.
The rest was not traced. The suspect is that two nodes lead for the first time, with code that is not compiled.

## Hot keys that come and go

Tidewell's hottest partitions each take two fifths of a shard's share on 48 nodes, for 7 s on average. The first rule, four uneven readings in a row, moved shards every 12 s. Each time
the longest wait was 280 to 300 ms, and the run's p99 was 42 ms where its other seconds had 24.

`hot-spots.json` looks the same for its first seconds, so no fixed threshold serves both. `Imbalances` adds up the square of the excess, and asks for more of it the more imbalances have lately
ended by themselves. Tidewell then made no move in 35 s. The price: in such a cluster a lasting 1.6 times takes over a minute to be evened out, or 18 s if its nodes are busy. The constants are reasoned, not fitted.

## What is even, and what is not

| Run | Disk growth over the mean | CPU over the mean | Longest wait of a move |
| --- | --- | --- | --- |
| `hot-spots.json`, 50 s, under the first rule | 0.7 to 1.2, from 9 s after each shift | **0.2 to 1.6** | 138 and 86 ms |
| `grow-and-shrink.json` in two fifths of its time, on 48 nodes | 1.0 to 1.1, and later 0.8 to 1.4 | **0.4 to 1.7** | 135, 156 and 112 ms, and 214 beside 36 starting processes |

CPU is uneven within each replica set, which no cut can change: the [spare follower](spare-follower.md) syncs seldom, and the leader also encodes and merges. Three shards a set would even that out
at three times the syncs and messages, so only busy sets get them. Readers do not weigh on the cuts either, since every table lies evenly over all slots.

## The wait of a move

In the simulation a move takes 20 ms, and under 70 ms when 48 nodes become 960 with a million partitions. So no timer is in its way. On processes a log of loaded classes showed a new node running hundreds of
them for the first time while the writers waited.

| Change | Gain |
| --- | --- |
| A joining node first runs a scratch cluster inside its process (`WarmUp`), and the class archive learns a move from it. It joins a second or two later. | 334 to 181 ms from 3 to 6 nodes, on a busy machine, together with the next two |
| Partitions' ends go ahead in pages, and only those that have changed since are read after the end (`EndTransfer`) | A shard has no limit of partitions. Not timed by itself. |
| A successor asks only the shards that had its slots | By arithmetic, 600 calls for 90,000 when 300 shards are cut anew |

A forced recovery can take changes from a shard whose ends have gone ahead. Emptying the successor's index again was rejected, since its last checkpoint names those files. So a recovery
calls off a move that is not decided, and afterwards leaves the same gap as one just after the move.

An ended shard kept its last windows and its log's tail in memory until the retention had passed. `EndedShards` frees them within 20 s.

## Not done

- Groups and intakes spread over at most as many leaders as there are founding shards. With 12 nodes, two of the four intakes were seen to share one.
- Old history does not move to even out disks.
- Every reading of the loads brings the status of every replica to the catalog's leader. That was not timed at 1,000 nodes.
