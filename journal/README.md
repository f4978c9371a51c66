# Journal

One entry for each key decision: the problem, the options, and why one was chosen. Figures here date from the decision;
the current ones are in [docs/](../README.md#documentation). Options that were built and lost are in
[experiments/](../experiments), each bug has a file in [bugs/](bugs/README.md), and [runs/](runs) has the reports of runs on many machines.

## Start here

| Entry | Subject |
| --- | --- |
| [main-job](main-job.md) | Which job comes first, and the jobs that lost |
| [readiness](readiness.md) | Finding the partitions with news, against polling and scanning |
| [cursors](cursors.md) | Fitting a cursor into 36 bytes, and what "expired" means |
| [merging](merging.md) | One common order against a vector cursor, relays against direct subscriptions, and adaptive batching |
| [few-messages](few-messages.md) | Gateways, cells and relays, and one leader for each cell |
| [replication-layer](replication-layer.md) | A Raft core of our own, against the libraries |
| [journal](journal.md) | One journal for each node, in reused files |
| [batch-interval](batch-interval.md) | One rule for the tick, and why the wait is not 8 ms |
| [lineage](lineage.md) | Which history a cursor belongs to, after a restore, a forced recovery or uneven trims |
| [losses-by-cause](losses-by-cause.md) | Closing the known losses by their cause |
| [simulation](simulation.md) | The seeded simulation, and the bugs that it found |

## The wait, and speed

| Entry | Subject |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size: its stages, its limit, and what gives way first |
| [figures-of-071](figures-of-071.md) | Release 0.7.1 beside 0.7.0 on one machine |
| [speed-on-separate-servers](speed-on-separate-servers.md) | The same on 3 to 144 separate servers |
| [storm-of-doubts](storm-of-doubts.md) | Why a calm buys one quick reaction, and a node's return |
| [one-route](one-route.md) | One route and one window for a writer |
| [priced-simulation](priced-simulation.md) | Overload in the simulation |
| [own-pace](own-pace.md) | Two designs against the common tick |
| [followers-serve](followers-serve.md) | Followers that commit, merge and lead |
| [lean-rounds](lean-rounds.md) | What a round costs, and what was cut |
| [at-scale](at-scale.md) | 48, 240 and 384 separate servers, and why wide clusters collapsed |
| [withheld-cores](withheld-cores.md) | A tick for machines that lack CPU |
| [postgres-beside-debezium](postgres-beside-debezium.md) | The source beside Debezium into Kafka |
| [the-tail](the-tail.md) | The collector, background threads, and what else made the slowest 1% |
| [balancing](balancing.md) | Splitting, merging and moving shards by load |
| [failures-at-peak](failures-at-peak.md) | The longest wait when a node fails under a high load |
| [many-teams](many-teams.md) | Thousands of tables and groups, and partitions that fill a heap |
| [stage-trace](stage-trace.md) | A trace of stages that no message carries |
| [measured-tick](measured-tick.md) | A tick that follows each node |
| [cheap-rounds](cheap-rounds.md) | What a round costs |
| [gathering](gathering.md) | When a round is complete |
| [one-busy-log](one-busy-log.md) | One busy log on many cores |
| [one-frame](one-frame.md) | One message for a worker's streams |
| [shortcuts](shortcuts.md) | Readers at the merger, or a second way round a relay |
| [slow-hosts](slow-hosts.md) | Servers whose hosts are slow now and then |
| [full-proxies](full-proxies.md) | Counting proxies by how full they are |
| [moving-partitions](moving-partitions.md) | Moving partitions between logs |
| [clients-across-moves](clients-across-moves.md) | Writers and Kafka clients across moves |
| [tick](tick.md) | How long senders batch: wait against cores, and the floor of both |
| [blocks](blocks.md) | Sorting and compressing once on the leader, and LZ4 against zstd |
| [spare-follower](spare-follower.md) | Feeding the third copy in bulk |
| [busy-writers](busy-writers.md) | The highest rate, writers that are behind, and writers that are rare |
| [one-leader](one-leader.md) | One leader node against three, and who serves the readers |
| [timetable](timetable.md) | When a large cluster's leaders propose |
| [routing](routing.md) | One rule for routing, and what each change gained at Tidewell |
| [loops](loops.md) | Using a node's cores: a loop for each, or jobs for each shard |
| [codec](codec.md) | zstd for what is stored, and LZ4 for many live readers |
| [copies](copies.md) | Copies, socket threads, direct I/O, and what the disk can sync |
| [journal-as-history](journal-as-history.md) | Writing a block once: shared segments against each shard's files |
| [tls-records](tls-records.md) | Who drives the TLS engine, and what a message costs with each |
| [jvm](jvm.md) | The nodes' compiler, collector, heap and threads |
| [processes](processes.md) | Timers, socket writes, and how nodes and commands start |
| [fast-clients](fast-clients.md) | What a write and a delivery cost the benchmark and the library, and which gain is whose |
| [idle](idle.md) | What an idle cluster costs, and how soon a lone change arrives |
| [idle-costs](idle-costs.md) | Amortised checkpoints, and counting what readiness examines |
| [readiness-by-range](readiness-by-range.md) | Readiness by range |
| [overload](overload.md) | Coming back after many readers fall behind together |
| [catching-up](catching-up.md) | Reading history on all cores, paced by the live readers' wait |
| [scaling](scaling.md) | From 48 machines to 912: entrances, junctions and relays |
| [wide-mergers](wide-mergers.md) | Keeping a merger of hundreds of shards live, and links that die in one direction |
| [fairness](fairness.md) | A gate before the leader, and one rule for shares |
| [oldest-first](oldest-first.md) | Every stream gets its turn |
| [memory-budget](memory-budget.md) | One budget for a node's connections, and what the largest requests cost |
| [cold-doors](cold-doors.md) | The first request through a door of a node that has just started |

## Storage, retention and times

| Entry | Subject |
| --- | --- |
| [settings-of-latest-values](settings-of-latest-values.md) | What settings may do to latest values |
| [short-headers](short-headers.md) | Short headers for rewritten history files |
| [outsize-pages](outsize-pages.md) | Reading values of several megabytes on small heaps |
| [history-files](history-files.md) | What a checkpoint holds, and how history is copied and aged |
| [torn-or-damaged](torn-or-damaged.md) | A commit ends with a tail, so that damage never passes for a clean end |
| [second-sync](second-sync.md) | Every commit syncs the journal's mark |
| [retention](retention.md) | Whose retention it is, and how an older cluster adopts one |
| [lifetimes](lifetimes.md) | A lifetime for each table |
| [latest-values](latest-values.md) | Latest values and snapshots |
| [closed-ends](closed-ends.md) | When one shard's age holds for another's changes |
| [erasing-a-key](erasing-a-key.md) | Removing one key's values from every disk |
| [erasure](erasure.md) | How expired values leave the journal, and how old a copied file is |
| [full-disks](full-disks.md) | Noticing a full disk, trimming when the journal is stuck, and failed syncs |
| [full-disks-across-a-cut](full-disks-across-a-cut.md) | Full disks across a cut link take only the file that must go |
| [scrub](scrub.md) | How fast the scrub reads |
| [key-placement](key-placement.md) | Why a key's hash picks a range before a partition |
| [catalog](catalog.md) | Spreading the catalog, and the acts that an old copy must not decide |
| [old-layouts](old-layouts.md) | Dropping old layouts without reading a cursor under the wrong one |
| [leftovers](leftovers.md) | Shedding what dropped feeds, nodes and tokens leave |
| [one-time](one-time.md) | Each change has one time |
| [shard-dates](shard-dates.md) | Each shard dates its own changes |

## Failures

| Entry | Subject |
| --- | --- |
| [silence](silence.md) | Noticing a silent or partly cut node |
| [slow-nodes](slow-nodes.md) | Who judges that a node is slow, and telling overload from sickness |
| [absent-voter](absent-voter.md) | Letting two voters restart while the third is dead, and the exhaustive model |
| [new-readers-and-writers-in-an-outage](new-readers-and-writers-in-an-outage.md) | What new snapshots and HTTP writers still need in an outage |
| [cut-from-a-shard](cut-from-a-shard.md) | A reader on a node that is cut from its shard |
| [compared-logs](compared-logs.md) | Logs are compared before they are matched |
| [asking-around](asking-around.md) | Nodes ask around after a silence |
| [only-voters](only-voters.md) | When an only voter believes its log |
| [old-disks](old-disks.md) | An old disk never serves alone |
| [host-names](host-names.md) | Trying every address of a name, and noticing a host that has vanished |
| [rolling-upgrades](rolling-upgrades.md) | Upgrading a node at a time, and going back |
| [orchestrators](orchestrators.md) | Readiness while a cluster forms, and clients that follow moving nodes |

## Restores and forced recoveries

| Entry | Subject |
| --- | --- |
| [recovering-all](recovering-all.md) | One command for all shards, and a survivor that loses power |
| [recovery-plans](recovery-plans.md) | A forced recovery applies a plan, and never makes one |
| [named-histories](named-histories.md) | Only a command begins a history |
| [drawn-histories](drawn-histories.md) | A history's id is drawn, and its folders are known |
| [lookalikes](lookalikes.md) | Runs that no node can tell apart |
| [unnamed-rollbacks](unnamed-rollbacks.md) | Why a Kafka consumer cannot be told of a rollback that nobody names |
| [losses-and-retired-shards](losses-and-retired-shards.md) | Losses together with moves and retired shards |
| [salvage](salvage.md) | Keeping and salvaging what a forced recovery loses |
| [lost-files](lost-files.md) | A returning node saves what was lost, and needs no consent |
| [salvaged-ids](salvaged-ids.md) | A salvaged change carries its id |
| [writers-positions](writers-positions.md) | Writers remember a position, and producers their history |
| [renewed-ids](renewed-ids.md) | Each answer renews an HTTP writer's or worker's id |
| [stopped-groups](stopped-groups.md) | A group that cannot rule out a loss stops |
| [harmless-recoveries](harmless-recoveries.md) | Why a recovery that lost nothing still stops some clients |
| [stopping-every-kind-of-group](stopping-every-kind-of-group.md) | One rule stops every kind of group |
| [abandoned-work](abandoned-work.md) | Workers that drop out before a recovery |
| [reads-after-a-recovery](reads-after-a-recovery.md) | Why partitions were read with no writes |

## Clients, groups and HTTP

| Entry | Subject |
| --- | --- |
| [client](client.md) | How the client rides through faults |
| [lanes](lanes.md) | Saving a retried write once, though a shard forgets writers |
| [groups](groups.md) | One register for a group, and which reports release a hand-off |
| [seeking](seeking.md) | Why a seek of one stream can be refused |
| [ambiguous-starts](ambiguous-starts.md) | Two starts that could skip are refused |
| [workers-errors](workers-errors.md) | An HTTP worker's errors come from its coordinator |
| [half-close](half-close.md) | Half-closed HTTP connections |
| [watching](watching.md) | What the live page and the metrics cost |
| [age-of-lags](age-of-lags.md) | The age of a measured lag |
| [http](http.md) | An HTTP door with no state, its safe retries, and pages that keep up |
| [http-input](http-input.md) | Where a small request became much memory, and the fuzzing |
| [http-proxies](http-proxies.md) | How a cut answer shows as cut behind nginx, and what an EventSource needs |
| [http-readers](http-readers.md) | Sharing a page's JSON, gzip, and HTTP in the simulation |
| [http-workers](http-workers.md) | Sharing and fencing over HTTP, with no state in a node |
| [skipping-one-change](skipping-one-change.md) | Skipping one change |
| [trim-notice](trim-notice.md) | Telling a late reader that changes are gone |

## Kafka

| Entry | Subject |
| --- | --- |
| [kafka-answer-fields](kafka-answer-fields.md) | True fields in Kafka's answers |
| [kafka-brokers](kafka-brokers.md) | Which nodes Kafka clients are sent to |
| [kafka-topics](kafka-topics.md) | Compacted topics, and changes to topics |
| [kafka-consumer-protocol](kafka-consumer-protocol.md) | The new group protocol, and topic ids |
| [kafka-quiet-partitions](kafka-quiet-partitions.md) | Fetch sessions |
| [kafka-compression](kafka-compression.md) | Compressing a batch once for all consumers |
| [kafka-independent-test](kafka-independent-test.md) | An independent test of topics, sessions and the new group protocol |
| [kafka-wait](kafka-wait.md) | Where a Kafka client's wait goes |
| [kafka-cache](kafka-cache.md) | One run of encoded batches for each partition |
| [kafka-gaps](kafka-gaps.md) | Refused offsets, full disks, the search by time, and uneven trims |
| [compacted-topics-after-a-loss](compacted-topics-after-a-loss.md) | Compacted topics after a loss |
| [kafka-group-errors](kafka-group-errors.md) | Errors that a Kafka group's program really sees |
| [kafka-key-order](kafka-key-order.md) | Back-pressure, partitioners that spread a key, and the offset in an acknowledgement |
| [kafka-offset-sizes](kafka-offset-sizes.md) | Offsets that JavaScript can hold |
| [kafka-offsets](kafka-offsets.md) | Offsets that stay safe through a forced recovery and a trim |
| [kafka-producer-state](kafka-producer-state.md) | How idempotent producers are told of a loss, and how they are forgotten |
| [kafka-reads](kafka-reads.md) | Serving 240 Kafka consumers, also when they are behind |
| [kafka-records](kafka-records.md) | Decoding in one fixed buffer, timestamps, and which topic settings are accepted |
| [kafka-recut-batches](kafka-recut-batches.md) | Telling a Kafka producer's retry from a new send |
| [kafka-resuming](kafka-resuming.md) | How a stock consumer could still skip, and where a group with no commit starts |
| [kafka-writes](kafka-writes.md) | Saving a Kafka producer's batches once |
| [pinned-tables](pinned-tables.md) | Tables that keep the producer's partitions |
| [table-partitioners](table-partitioners.md) | A table has a partitioner |
| [declared-starts](declared-starts.md) | Where a Kafka consumer starts: told, not guessed |
| [producers-after-a-loss](producers-after-a-loss.md) | Ending a Kafka producer after a loss |
| [brief-producers](brief-producers.md) | Making room for new Kafka producers |
| [commits-in-an-outage](commits-in-an-outage.md) | A commit in an outage needs a witness |
| [late-parts](late-parts.md) | What an intake does with a part that is late |

## Capturing databases

| Entry | Subject |
| --- | --- |
| [speed-of-a-source](speed-of-a-source.md) | The first copy, the wait and backlogs |
| [new-tables-first-changes](new-tables-first-changes.md) | Delivering the first changes of a new table |
| [debezium](debezium.md) | Why the first recipe lost rows, and what makes a copy equal |
| [debezium-copy-position](debezium-copy-position.md) | Where the Debezium copy resumes, and how it takes a new snapshot |
| [debezium-loses-no-deletes](debezium-loses-no-deletes.md) | A Debezium recipe that loses no deletes |
| [debezium-snapshots](debezium-snapshots.md) | Telling Debezium's snapshots apart |
| [postgres-capture](postgres-capture.md) | Capturing PostgreSQL |
| [postgres-source](postgres-source.md) | Running a source in the nodes |
| [named-writers](named-writers.md) | Copying an ordered source exactly once |
| [lives-of-names](lives-of-names.md) | The lives of writers' names |
| [postgres-migrations](postgres-migrations.md) | Following a database through migrations |
| [what-a-source-can-prove](what-a-source-can-prove.md) | What a source can prove of its position |
| [what-a-source-owes](what-a-source-owes.md) | What a source owes its tables |

## Security

| Entry | Subject |
| --- | --- |
| [security](security.md) | Where rights are enforced, and what TLS runs on |
| [rights-that-end](rights-that-end.md) | Rights that must end when the catalog cannot say so |
| [revocations-and-admission](revocations-and-admission.md) | Revocations that hold, and hosts that wait |

## Tests and measurements

| Entry | Subject |
| --- | --- |
| [quick-tests](quick-tests.md) | One queue for all tests |
| [audit](audit.md) | The independent check of the promises, on real processes |
| [independent-record](independent-record.md) | A record of requests under faults, with balancing and upgrades |
| [auditing-losses](auditing-losses.md) | How the audit judges recoveries, restores and one-way cuts under load |
| [checker](checker.md) | Checking every delivery of a benchmark without remembering the writes |
| [baseline](baseline.md) | The baseline that speed is compared against |
| [kafka-tuning](kafka-tuning.md) | The settings tried for Kafka's side of the comparison |
| [kafka-simulation](kafka-simulation.md) | The Kafka frontend in the simulation, and what that found |
| [flaky-tests](flaky-tests.md) | Tests that failed now and then |
| [changed-tests](changed-tests.md) | Tests that changed with the fixes, and whether each is as strict |
| [second-reading](second-reading.md) | A second reading of the tests that changed after 0.6.1 |
| [seeds-of-070](seeds-of-070.md) | Fresh seeds on the release |
| [seeds-with-moves](seeds-with-moves.md) | Fresh seeds with moves, and why moves stay off |
| [erasing-independent-test](erasing-independent-test.md) | An independent test of erasing |
| [seeds-after-060](seeds-after-060.md) | Fresh seeds after the fixes to 0.6.0 |
| [seeds-after-the-packages](seeds-after-the-packages.md) | Fresh seeds after the known bugs were closed by their causes |
| [costs-of-050](costs-of-050.md) | What the fixes cost, and which time bounds hold |
| [costs-of-060](costs-of-060.md) | What removing the causes of losses cost |
| [costs-of-the-packages](costs-of-the-packages.md) | What closing the losses cost |
| [runs-of-030](runs-of-030.md) | The commits and earlier runs behind the figures |

## Accounts of past work

| Entry | Subject |
| --- | --- |
| [speed-after-070](speed-after-070.md) | The work on speed after 0.7.0: results, regressions and what is open |
| [second-fixes-after-070](second-fixes-after-070.md) | The fixes at the limits, after the work on speed |
| [limits-of-071](limits-of-071.md) | Release 0.7.1 at its limits |
| [fixes-after-070](fixes-after-070.md) | The first fixes after 0.7.0: what was checked, regressions and what is open |
| [account-of-the-round](account-of-the-round.md) | What became of each known bug of 0.6.0 |
| [caveats](caveats.md) | Typed values, and a verdict on each caveat of the docs |
| [changelog-in-full](changelog-in-full.md) | The changelog in full, up to 0.6.1 |
| [fixes-after-060](fixes-after-060.md) | The bug fixes after 0.6.0 |
| [last-fixes-after-060](last-fixes-after-060.md) | The last session of fixes after 0.6.0, and the checks of the final code |
| [last-wrong-answers](last-wrong-answers.md) | Damage against a torn write, a change's stream, MirrorMaker after retention, and what is left |
| [figures-of-071](figures-of-071.md) | The figures of 0.7.1 beside 0.7.0: every run, the stages, and what is slower |
| [release-070](release-070.md) | The release of 0.7.0: figures, regressions, checks and what is open |
| [independent-record-of-070](independent-record-of-070.md) | An independent record of the release under faults |
| [release-check-of-070](release-check-of-070.md) | The release as a new user meets it, and a second reading of changed tests |
| [earlier-scale](earlier-scale.md) | Earlier releases on many machines |
| [mechanisms](mechanisms.md) | The thresholds and rare cases that the manual leaves out |
| [earlier-figures](earlier-figures.md) | The figures of earlier releases that the manual had |
| [names](names.md) | Former names of classes |
| [second-fixes-after-060](second-fixes-after-060.md) | The second session of fixes after 0.6.0 |
| [third-fixes-after-060](third-fixes-after-060.md) | The third session of fixes after 0.6.0 |
| [balancing-peaks-kafka-upgrades](balancing-peaks-kafka-upgrades.md) | The wait again, balancing, peaks, Kafka's programs and upgrades: figures, regressions and what is open |
| [wait-moves-snapshots](wait-moves-snapshots.md) | The wait, moves, snapshots and the capture: figures, regressions and what is open |
| [work-set-aside](work-set-aside.md) | The work after 0.6.0 that was set aside |
