# What merging, relays and adaptive batching cost

These runs compare three choices on the read and write paths with their alternatives, on
48 one-core servers with clients on other machines, as in [docs/scaling.md](../docs/scaling.md). Each row is one run of 20 to
30 measured seconds, with every delivery checked. Like runs differ by up to a factor of 2.6 at p99, so only large gaps count.

## The stamp merge against a vector cursor

A stream of three shards waits until all three have closed a stamp. A vector cursor would keep a position for each shard and
never wait, but it has no common order and grows with the shards.

We did not build a vector cursor. `--set streams=96` stands in for one: each stream is one shard, so nothing waits for a common
order, and a team keeps 96 positions instead of 32. It also sends up to three times as many pages, which a real vector cursor
need not. The load is Tidewell's writes with four teams. Each pair of rows ran on one cluster.

| Run | Streams | p50 | p99 | Longest | Server cores |
| --- | --- | --- | --- | --- | --- |
| Healthy | 32, merged | 29 ms | 54 ms | 135 ms | 6.2 |
| | 96 | 32 ms | 68 ms | 210 ms | 6.5 |
| A cell's leader killed | 32, merged | 29 ms | 46 ms | 138 ms | 5.9 |
| | 96 | 31 ms | 49 ms | 141 ms | 6.1 |

An earlier pair of kills had longest waits of 305 ms merged and 1,147 ms unmerged, but files were being copied to the machines
during the second. In another, the merged run's kill fell in the warm-up, and the unmerged run had 201 ms.

The merge showed no cost. In the default layout a stream's shards share one leader, so they close together and fail together.
A cursor stays at 36 bytes for each stream: 1,152 bytes for a team, against 3,456. The merge stays.

Not run: streams whose shards lie in different cells, where a merge should cost most, and a silent failure on both sides. A
killed process resets its connections, so its peers notice at once.

## Relays against direct subscriptions

Tidewell in full, with [direct.patch](../experiments/direct-subscriptions/README.md). All three rows are from one commit.

| | p50 | p99 | Longest | Server cores | Client cores | Most links on a node |
| --- | --- | --- | --- | --- | --- | --- |
| Direct | 53 ms | 256 ms | 455 ms | 7.0 | 8.6 | 177 |
| Relays, same machines | 40 ms | 153 ms | 340 ms | 7.9 | 8.0 | 124 |
| Relays, other machines | 46 ms | 391 ms | 1,106 ms | 7.4 | 7.6 | 129 |

This is close. Direct subscriptions took 6 to 11% less server CPU, and 8 to
13% more client CPU. Their p99 lies between the two runs with relays. Relays stay for their lower median, and because a worker
needs one connection for each district. Direct subscriptions were not run on more than 48 nodes.

## Adaptive against fixed batching

`idle.json`, at 10 writes a second, with [fixed.patch](../experiments/fixed-batching/README.md). The two ran at the same time on
different machines, and each timed about 250 writes.

| | p50 | p99 | Server cores |
| --- | --- | --- | --- |
| Adaptive | 38 ms | 81 ms | 1.24 |
| Fixed | 52 ms | 86 ms | 1.18 |

Sending a lone change at once saves 14 ms at the median for about the same CPU, so it stays. On these machines both miss the
idle targets of 25 ms and one core. Fixed batching was not run under load, where a busy sender waits for the tick either way.
