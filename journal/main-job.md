# The main job

**Problem.** A change feed can be judged on many things: write rate, wait, cost, catch-up, ease of use. Work spread over
all of them makes a system that is best at none, so one job had to come first.

**Choice.** Tidewell (`workloads/tidewell.json`): 150,000 writes a second into 40,000 partitions on 48 nodes, under 5% of
them touched in any second, followed by 60 teams through 32 streams. The figure that counts is the wait of the slowest 1%
of deliveries, from when a write was due until a consumer holds it. Then cores, then the longest wait through a fault.

**Why this one.** It is where the two things that users do today both fail. These figures are from a study of Kafka 4.4.0
on one 32-core machine, made before Braid existed, with lighter clients than the workload file has:

| What a user would do | Wait p99 | Server cores |
| --- | --- | --- |
| A Kafka partition for each of the 40,000, 10 teams, 12 brokers | 572 ms | 20.3 |
| The same with 60 teams and only 10 writes a second | 4,841 ms | all 32, with the clients |
| Copy every change into a topic of 32 partitions, 48 brokers, fsync | 165 to 361 ms | 16 to 17 |

The first two pay for idle partitions. The third gives up the partitions, and with them safe reshuffles and feeds made
later over the same history.

**Jobs that lost.**

- *The highest write rate.* Kafka without fsync held 750,000 a second on three brokers. It is a contest of copying bytes,
  and says nothing about idle partitions or fan-out. It stays as a secondary target.
- *The wait of a lone change.* Any system that does not batch wins it. It stays as a guard (`workloads/idle.json`), so
  that batching for the main job cannot make a quiet cluster slow.

**What followed.** There are 60 deliveries for each write, and 64 writers times 96 shards leaves about one change for each
pair in a tick. So cost is set by messages, not by bytes, and the design began with counting them: see
`few-messages.md`.
