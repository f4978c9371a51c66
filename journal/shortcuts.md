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

Invitations go only along with changes, so idle streams open no connections. At first the reports did too. **That was wrong:** a quiet stream's first change then invited its whole crowd,
before any relay had reported, and only the next change took that back. Relays now report with any page, if their number has changed. The client only changes its order of preference. Its usual review, every 3 s,
moves it once the other node answers, so a merger that it cannot reach costs nothing. It forgets an invitation that its present node has not repeated before a page with changes.

The count is of subscriptions and not of connections, which no node knows. That is too careful on three nodes, where a worker has several streams at each: three teams of 32 streams are invited, and six are not.

## On separate servers

Forty-eight servers of two cores, Tidewell's writes, and a tick of 16 to 20 ms. The hosts withheld CPU unevenly, so only the stages are clear.

| Six teams | Wait p50 / p99 of two runs, ms | From merger to relay, ms |
| --- | --- | --- |
| Through relays | 23.8 / 42; 24.6 / 51 | 1.3 |
| At the mergers | 25.0 / 56; 22.8 / 40 | 0.03, and the last stage took as long as before |

With 60 teams, 15 relays sent 57 to 150 MB a second each while other followers were idle, and pages queued behind those writes. With 4 readers a core in place of 8, the wait went from 29.8 / 70 to 27.1 / 49 ms,
and the last stage's p99 from 26 to 11. That is one pair, and the second run had half as much CPU withheld. It was adopted, since the cause is plain. On one machine more relays cost about a core ([one frame](one-frame.md)).
