# Journal

One entry for each key decision: the problem, the options, and why one was chosen. Figures here date from the decision;
the current ones are in [docs/](../README.md#documentation). Options that were built and lost are in
[experiments/](../experiments).

| Entry | Decision |
| --- | --- |
| [main-job](main-job.md) | Which job comes first, and the jobs that lost |
| [few-messages](few-messages.md) | Gateways, cells and relays, and one leader for each cell |
| [tick](tick.md) | How long senders batch: wait against cores, and the floor of both |
| [spare-follower](spare-follower.md) | Feeding the third copy in bulk |
| [busy-writers](busy-writers.md) | The highest rate, writers that are behind, and writers that are rare |
| [readiness](readiness.md) | Finding the partitions with news, against polling and scanning |
| [cursors](cursors.md) | Fitting a cursor into 36 bytes, and what "expired" means |
| [lanes](lanes.md) | Saving a retried write once, though a shard forgets writers |
| [replication-layer](replication-layer.md) | A Raft core of our own, against the libraries |
| [journal](journal.md) | One journal for each node, in reused files |
| [history-files](history-files.md) | What a checkpoint holds, and how history is copied and aged |
| [catalog](catalog.md) | Spreading the catalog, and the acts that an old copy must not decide |
| [old-layouts](old-layouts.md) | Dropping old layouts without reading a cursor under the wrong one |
| [client](client.md) | How the client rides through faults |
| [groups](groups.md) | One register for a group, and which reports release a hand-off |
| [overload](overload.md) | Coming back after many readers fall behind together |
| [idle](idle.md) | What an idle cluster costs, and how soon a lone change arrives |
| [http](http.md) | An HTTP door with no state, its safe retries, and pages that keep up |
| [kafka-brokers](kafka-brokers.md) | Which nodes Kafka clients are sent to |
| [kafka-reads](kafka-reads.md) | Serving 240 Kafka consumers, also when they are behind |
| [kafka-offsets](kafka-offsets.md) | Offsets that stay safe through a forced recovery and a trim |
| [cold-doors](cold-doors.md) | The first request through a door of a node that has just started |
| [kafka-writes](kafka-writes.md) | Saving a Kafka producer's batches once |
| [security](security.md) | Where rights are enforced, and what TLS runs on |
| [watching](watching.md) | What the live page and the metrics cost |
| [processes](processes.md) | Timers, socket writes, and how nodes and commands start |
| [jvm](jvm.md) | The nodes' compiler, collector, heap and threads |
| [simulation](simulation.md) | The seeded simulation, and the bugs that it found |
| [audit](audit.md) | The independent check of the promises, on real processes |
| [checker](checker.md) | Checking every delivery of a benchmark without remembering the writes |
| [baseline](baseline.md) | The baseline that speed is compared against |
| [kafka-tuning](kafka-tuning.md) | The settings tried for Kafka's side of the comparison |
| [scaling](scaling.md) | From 48 machines to 912: entrances, junctions and relays |
| [wide-mergers](wide-mergers.md) | Keeping a merger of hundreds of shards live, and links that die in one direction |
| [timetable](timetable.md) | When a large cluster's leaders propose |
| [merging](merging.md) | One common order against a vector cursor, relays against direct subscriptions, and adaptive batching |
