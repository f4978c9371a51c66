# Readers at the merger, or a second way round a relay

**Problem.** On separate servers each hop costs a change about 1.1 ms at the median and 3.5 at the p99, measured with bare threads. In Braid the hop from leader to
relay took 3.0 and 22 ms, with 60 teams on noisy hosts. A relay exists to save the leader socket writes, and with few teams there are few to save.

## The ways, compared

`experiments/read-path/WaysTest.java` reads the same changes on several ways at once, in one simulated run: 24 nodes, hops of 1.0 to 1.2 ms, a tick of 4 ms, and 20,000 writes.
Random nodes stall for 5 to 35 ms. Two ways count as whichever was quicker. The simulation charges no CPU, so a second way looks better here than it is.

| Wait p50 / p99, ms | No stalls | Each node stalls 0.5% of the time | 2% |
| --- | --- | --- | --- |
| One relay | 12.7 / 16.7 | 12.8 / 21.7 | 12.9 / 37.0 |
| Two relays, both warm | 12.7 / 16.7 | 12.7 / 19.5 | 12.8 / 35.1 |
| **At the merger** | 11.6 / 15.6 | 11.6 / 18.4 | 11.8 / 34.0 |
| At the merger, and a relay too | 11.6 / 15.6 | 11.6 / 18.4 | 11.8 / 34.0 |

A second relay doubles the bytes and writes, which only a cluster with few readers can afford. There, reading at the merger is quicker and cheaper. So no second way was built into the client.
**I had expected more of both.** The relay is one of four machines that can stall a change, so leaving it out takes only a part of the tail.

## Who may read there

With 60 teams, every worker at every leader is 1,920 socket writes a round on 48 nodes, against 240. Letting only the first few come costs writes and leaves the p99 to the others. So it is all or none.

| Option | Verdict |
| --- | --- |
| The branch's head decides when it seats a reader | It counts only the readers of the last minute, so teams that join slowly would all land on the leaders. |
| The count goes up with the beat, and one flag comes down | A sum for the cluster hides one stream with hundreds of readers. |
| A merger takes readers while it feeds no relay | After one failover, everyone would stay at relays for good. |
| **Relays report their readers to the merger, which invites them** | Chosen. Each node decides by what it would really have to send. |

Reports and invitations go only along with changes, so idle streams cost nothing and open no connections. The client only changes its order of preference. Its usual review, every 3 s,
moves it once the other node answers, so a merger that it cannot reach costs nothing. It forgets an invitation that its present node has not repeated before a page with changes.

The count is of subscriptions and not of connections, which no node knows. That is too careful on three nodes, where a worker has several streams at each: three teams of 32 streams are invited, and six are not.
