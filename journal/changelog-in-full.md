# The changelog in full, up to 0.6.1

Every fix of each release, as it was first listed. The [changelog](../CHANGELOG.md) has what users gain and must do. Links name the pages of that time.

## 0.6.1 (unreleased)

This release only fixes bugs.

### To upgrade

Stop all nodes once, and give Java clients the new jar. The link's protocol is now 7 and the stored version 4, which earlier releases refuse.

- After a restore or any forced recovery, Kafka groups and groups of HTTP workers stay stopped until `braid group resume --force` or a seek. So does any group that a recovered shard holds, or that was not yet told of one under 0.6.0.
  Any recovery of the catalog suspends tokens. Two damaged journals now wait for a forced recovery, as two lost disks do.
- Start all nodes before `cluster recover --restored --force`. A backup that misses it must be given the restore's name. If one missed it under 0.6.0, start it once before you upgrade. After a restore, a Java client must reach one of its named servers.
  Snapshots of busy nodes that are not of one moment need `node restore --keep-newer`. Repeat later removals with `node remove --force`. An `accept-tokens` file with an unknown name accepts nothing.
- `put` of salvaged lines needs a file and the right to read, and `--outdated` if their keys have changed. Finish an interrupted one with `--resume`, and salvage again after a later recovery. HTTP refuses such lines.
  `node salvage` has a new second column. `node remove` refuses a node that awaits a salvage, unless forced.
- A shard keeps the changes of a table that a recovery has lost, and so trims nothing, until `braid cluster set --retention DURATION --force`.
- `accept-loss` no longer gives up a whole shard. That takes `accept-total-loss`. Both count only after the refusal that asks for them, so after a refusal by 0.6.0, start this release once before you make the file.
- After a restore or a recovery of its shard, a group with its own cursors gets `CURSOR_UNSAFE` for a stream without one, unless the worker names the group's fixed start. `braid group resume NAME --force` ends that.
- Once `retention.size` has removed changes within retention, a Kafka start at `earliest` is refused, now in pinned tables too. So is a group that assigns partitions without a commit, also at `latest`.
  Run `braid group seek GROUP --to earliest --force`, or read a feed with a stream for each shard.
- In kafka-go, set the `Hash` balancer. With its default, keyed writes to a hashed table can now get `INVALID_RECORD`.
- Give all producers of a pinned table one partitioner (librdkafka: `partitioner=murmur2_random`). A second stock hash gets `INVALID_RECORD`.
- For the Debezium copy: stop Connect, run `drop schema braid cascade` and the new `migrations.sql`, take the new `debezium.properties` and `replica.py`, and take a new snapshot into a new file.
- Give a MirrorMaker the manual's new settings, and a new token if its old settings had one.
- Tokens that share a Kafka group need a right on one of its topics. A removed node's host needs a new certificate. Without the catalog, a secured `cluster recover --force` asks for a file in a data folder.
- JavaScript clients on librdkafka are refused a topic with offsets above 2^53: give them a new feed. There, kcat and others that call themselves `librdkafka` must set `client.software.name`. Take the new `alerts.yml`.
- Upgrade all copies of `PostgresCopy` together, since the first adds two columns.
- Groups' names count in UTF-8 bytes towards a shard's 6 MiB. With fewer than 65,536 open files, a node may take fewer connections than `max.connections`.

### Fixed

- **Lost data.** A damaged node of a grown cluster no longer leads alone. A restore drill cannot reach the live cluster, and a reused name joins no two histories. Left-out replicas stay until the survivor has checked its history.
  Known damage outlasts a restart, and a salvage hides nothing. A wrong clock, a stray consent or an unrelated setting deletes nothing. The Debezium copy loses nothing at a stop. With `acks=0`, the writes around a refused one and those sent to a paused node are saved.
  A replica compares logs before it follows, and returning nodes first ask around for a recovery, which takes up to 1 s. A single node keeps a spare of its checkpoints.
  The scrub keeps its pace on a busy disk, and damage in a journal is noticed after a power cut. A paused only voter acknowledges nothing once it is given up. A salvage covers two recoveries, and replaces no newer value unasked. On full disks, a size limit takes one file where one will do, unless a link is cut.
  A consent covers only the stop that it follows, and no later recovery. A salvage fails if its node has not heard from the cluster.
- **Starved streams.** An HTTP worker and a Kafka consumer get every stream within a few pages or fetches, at any pace and through any node.
- **Skips.** A start by time or age, Kafka's `earliest`, a Go group at a failover and a Kafka group with a new topic pass no change. A start by time now waits for its shards.
  In an outage, a Kafka commit that nothing vouches for is retried, not stored. A move beside a recovery, the groups of a lost feed and a Kafka Streams table of a trimmed topic skip nothing in silence.
  Nor does a group whose seek, drop or start a recovery has lost. A Kafka high watermark covers all that was acknowledged before the fetch, which costs a question to each shard. A cursor whose term its shard has forgotten is refused.
  After a forced recovery, an HTTP worker is still told that a stream has expired.
- **Repeats and order.** Idempotent producers' records are saved once however they are cut again, and new ones under an old number are not called saved. Failed Kafka writes no longer land over newer ones.
  For that, an idempotent write to a hashed table takes one more commit. An HTTP write that is refused for its number saves nothing.
- **Silent errors.** A fenced worker's commit fails. A lost revocation of the first token is noticed. The Debezium copy stops at a false key, a `varbit` or expired notifications,
  at a changed key whose insert is missing, and at a restore's gap. It keeps its position in its file. Epochs keep rising across a drop, and a new Kafka group at `latest` gets no old records.
- **Misleading tools.** Lag counts Kafka partitions without a commit, and checkpoints behind dropped layouts. `braid_cluster_unavailable` has an alert, and a raised retention ends its alarm.
  A cut-off node calls none safe to stop, and shards with too few replicas are counted. A folder that is newer than its restore's other backups stops its node. `recover --restored --shards` spares the other shards.
- **Rights and erasure.** A revoked admin forces no recovery. A new replica gets no expired value, and keeps its shard's age. Trimmed values leave an intake's journal. A comment in `accept-tokens` accepts no token.
- **Crashes.** A bug in a request is answered with `INTERNAL`, and counted in `braid_internal_errors_total`. Odd checkpoints, long names of groups, wide feeds, idle connections and the counting of lag end no node.
  Slow readers and bursts of groups keep within their memory, and a flood keeps out no revocation, seek or drop. A loop that spins says where, and stops its node after a minute.
  Shares of the heap shrink as it fills, so several floods at once end no node. Nor do readers that open between many moves, or thousands of short-lived writers.
  For that, a small heap forgets writers sooner, and new idempotent producers wait once the known ones take half of it. A Kafka request that names one thing over 32 times is refused, and long names are cut short in refusals.
- **Idle partitions** are not walked by reads and counts, nor polled for Kafka consumers.
- **Outages.** A shard with one voter is trimmed and can grow, and no move rests at four voters. A group can be moved just after its worker has left.
  Drains and rebuilds go around a bad link or a hung disk, and a disk counts as hung if only its history files are. An empty node joins at a new address or without founders.
  Java workers leave a cut-off node. Guarded Kafka consumers commit in an outage, and sarama 1.22 by default. A MirrorMaker fails where it stalled. Nodes may have any locale.
  A Kafka consumer of a feed of many tables stalls no other, nor does a light writer on slow disks. A half-closed HTTP client gets its whole answer.
  Polls stop no reads on full disks, and a flood on narrow links costs no leaders. A retry after 429 keeps its place. Kafka writes that wait for a dead shard hold up other tables only for seconds, unless they have `acks=0`.
  A static Kafka member is not fenced by its old process's late join. Slow readers delay no live one. A new stream's home is one of its feed's own shards.
  A static librdkafka member survives a long outage, and a restart within a cooperative rebalance leaves no partition unread. Writes get past a slow leader whose answers are queued.
  A large HTTP write is not cut off on a small heap. A power cut no longer puts off a trim. Revoking the token in use succeeds. A node on an old folder rejoins though all nodes that it knows are gone.
- **A reader or a group from `earliest`** learns if `retention.size` has removed its changes: by `trimmedBySize()`, the header `Braid-Trimmed-By-Size`, or a line from `tail`.

## 0.6.0

### To upgrade

Stop all nodes once, and give Java clients the new jar: the link's protocol is now 6, and a mix of releases is refused with
`UNSUPPORTED_VERSION`. Data, cursors, groups, tokens and Kafka offsets keep working. Take a backup if you may want to go back.

In runbooks:

- Run `braid cluster recover` without `--force` first, as the same user on the same machine. `--force` applies only that preview, and is refused
  while you reach any node that the cluster does not.
- Add `braid group resume --force` to your runbooks. After a restore, or a forced recovery that may lose changes, groups with checkpoints get `CURSOR_UNSAFE` until then,
  and so do new ones before `braid group accept-new`. They used to go on, though a crashed consumer may have processed lost changes.
- After the first start of a new cluster's nodes, run `braid cluster init`. Empty nodes no longer found a cluster by themselves,
  so founders that have lost their disks make no second one. Existing clusters, `cluster up`, `demo` and `bench` need nothing.
- In a restore, run `braid node restore FOLDER --history NAME` on each folder before the start. It replaces the file `restored`. Without it the shards stay held.
  Give an empty folder to every node that has no backup, also a drained one: a newer folder is now always refused.
- A drained node that was down during a restore under 0.5.0 stops after the upgrade. Give it an empty folder.
- `braid group accept-new` now needs every shard to be up.
- After `accept-loss`, or a move of several nodes without `accept-move`, run `braid cluster recover --restored --force`.
- In Kubernetes, set `updateStrategy: OnDelete` and restart pods with `braid node safe-to-stop`. A rolling update can stop the majority.
- A node that returns with anything that a forced recovery lost now always stops, and waits for the file `accept-recovery`. Salvage its changes first. The file `go-back` is gone.
- `braid feed drop` needs `--force`. Without it, it lists the groups that would go, and exits with 1.
- A node refuses to start if `http.hosts` or `http.origins` has an entry that could never match, such as a wildcard or a host with its port. Remove it.

In programs and scripts:

- Java's `recoverAll()` and `recover(shard)` are gone. Pass the result of `previewRecovery` to `recover`. Its `silent()` now has ids of nodes, not addresses.
- A topic that a Kafka client creates from now on, Debezium's too, is a pinned table, and refuses the library's and HTTP's puts. If you also write to it that way, or join it
  with a hashed table, make it first with `braid table create NAME --streams N`. Existing tables do not change.
- A new table whose streams neither divide the shards nor are a multiple of them, such as 8 on 12, places keys unlike an older one. `braid doctor` names such topics; repartition them before a join.
- Give a MirrorMaker *from* Braid the setting `kafka->braid.emit.heartbeats.enabled = false`.
- A group of sarama, kafka-go or another unknown client must commit within the retention. Move an expired one with `braid group seek`.
- New Kafka offsets jump by less, and a feed may begin at any multiple of 10<sup>7</sup>. In a `replica.py` of 0.5.0, replace `10**15` with `10**7`. A feed's name can be used again 200 times.
- After a forced recovery, expect a refused join also in Kafka groups that only read the recovered shard.
- Kafka clients other than Java's and librdkafka get `UNKNOWN_SERVER_ERROR` where they got `INVALID_PRODUCER_EPOCH`. On a cluster that has had a restore or a recovery, restart idempotent
  producers after the upgrade, or they get errors in partitions that they then begin.
- To copy `tail --json` into another table, add `--ignore-table` to `put`, or `ignore_table=true` over HTTP. A line that names another table is now refused.
- To use the new Debezium recipe, run `create table braid.snapshot (whole boolean primary key)`, replace `debezium.properties` and `replica.py`, and take a new snapshot.
  Each array or `timetz` column now needs `--allow`. The old files keep working.

### New

- With `data.snapshots`, no rollback of whole disks goes unnoticed.
- Topics that Kafka clients create, and tables made with `--partition-by producer`, keep the producer's partitions and order, and acknowledge with real offsets.
- Workers can name a minimum epoch, with `minEpoch` or `min_epoch`, so that no restore lowers their epochs.
- `braid node salvage` gets back the changes that a forced recovery lost. The alert `BraidNodeAwaitsConsent` tells of a node that has some.

### Fixed

- After a failed handover, the catalog's leader could make a move twice, and groups then skipped changes of the moved partitions.
- A forced recovery never loses what its preview kept, and the preview names every silent node.
- When all clocks go back, each change keeps one time. Starts by time and Kafka's searches work after a leap, also once retention has passed it.
- Keys spread evenly over a new table's Kafka partitions, and no MirrorMaker whose progress has expired copies again unasked.
- A Kafka producer with `acks=0` loses no records because it spreads a key or has exited. `braid doctor` warns when a node has hung up on one.
- An HTTP worker is told `finished` only when it has everything, and gets every stream's final error. Its pages no longer stall after a resize or beside a
  shard that is down, nor fail with `CONFLICT` at a hand-off.
- A drop of a group that succeeded no longer ends in `NOT_FOUND`.
- In a group with its own cursors, no cursor of a lost history opens a hand-off. Needless `CURSOR_UNSAFE` over HTTP, and `CURSOR_EXPIRED` after full disks, are rarer.
- Writers and idempotent Kafka producers are told of every loss, also of a second one. franz-go and kafkajs go on afterwards, and a restore fails about one batch in each partition, not five for each node.
- After a forced recovery, a shard regains its copies before any is moved for balance.
- No wrong clock makes a node delete writes after a forced recovery, or stop without a reason.
- A move no longer delays the record that a node is dead, and a leader that is cut only from the catalog's nodes stalls no new table or stream.
- Groups of sarama and kafka-go get an error for expired records, and every Kafka group that may have read a lost change is told. A group that starts or resumes in an outage waits where it could skip.
- New Kafka offsets fit JavaScript's numbers.
- The scrub checks all history well before it expires, also on busy nodes.
- `tail` says why it waits when it starts in an outage, a half-closed HTTP request is answered, and the late retry of a wide HTTP request is acknowledged.
- Kafka clients see true watermarks and lag, replicas in sync, brokers, group states and authorized operations. `kcat -e` ends on a busy topic. librdkafka reports that `group.protocol=consumer` is refused.
- The Debezium recipe's copy stays right through incremental and partial snapshots.

## 0.5.0

This release only fixes bugs. The README lists those that are still open.

### To upgrade

Stop all nodes once, and give Java clients the new jar: the link's protocol is now 5, and a mix of releases is refused with
`UNSUPPORTED_VERSION`. Data, cursors, groups, tokens and Kafka offsets keep working. 0.4.0 refuses the new journal and catalog file, so
take a backup if you may want to go back. From an earlier release, also follow [the steps of 0.4.0](#040).

On the nodes:

- A node that has been down since a forced recovery stops with `CONFLICT` when it returns, and keeps its data. Give that up or go back to it.
- If your cluster grew from one node, list three nodes in `cluster.founders`. To begin a cluster anew, stop all its old nodes first.
- **Add a step to your runbooks:** after a restore or a recovery of the catalog, run `braid cluster set --retention DURATION`. Nothing is
  trimmed until then, since a raise may have been lost.
- **After a restore or a forced recovery, run `braid group accept-new --force`** once all your groups are back. Until then a new group is
  taken for a lost one: it starts early, or gets an error. Drop a new Kafka group that was refused meanwhile.
- **A start from copied folders now counts as a restore.** To move a whole cluster, run `braid node accept-move` on each new folder. After a rollback of
  whole disks, or with a backup of an earlier release, put a file `restored` in each before the start.
- **In a secured cluster,** accept the tokens after a restore, or after a recovery of the catalog from one survivor. None is served until then.
- Time in which a node is down no longer ages its history, and nothing is trimmed while the catalog has no leader. Leave room on the disks for both.
- Check `braid group list` for Kafka groups that a wrong token has made, and `braid token list` if you ever ran `security init` without `first.token` in the folder.
- `available` is false while most of a shard's disks are full. `healthy` is false until every shard has all its copies and draining nodes hold none.

In programs and scripts:

- `flush()` fails if any write since the last one did. `close()` takes no more writes, and throws `CLOSED` if one that it waited for fails.
- A group can be made, shown, used, moved or dropped only by a token that may read its feeds. `--see '*'` still shows all, and `--admin '*'` manages all.
- `group seek` and `group drop` fail with `CONFLICT` if the group changes meanwhile, so run them one after another. A seek refuses a partition's cursor.
- `cluster recover --force` refuses to give up more than its last preview showed, also after a restart. Java has `admin().recoverAll()`.
- A cursor of a `firstLayout()` reader now resumes without that option. One that 0.4.0 gave still needs it.
- A page of an HTTP worker that is behind may lack some of its streams. `stream` is left out for a change that was saved after an until-now read began.
- After a restore, or a forced recovery of its shard, a Kafka group gets `TOPIC_AUTHORIZATION_FAILED` once when it joins, since it may have processed lost records.
- From a restore or a recovery of the catalog on, Kafka offsets jump by 10<sup>15</sup> and a random multiple of 10<sup>7</sup>.
- A plain Kafka producer stays on its node until its connection closes. Restart it, or make it idempotent, before you stop a drained node.
- A Kafka group's start in an empty topic is stored as offset 0, so a consumer that never commits should take a new `group.id` for each run. A group that is set to `latest` may
  get a quiet partition's older records once.
- A Kafka commit of -1 stores the partition's end. To leave the start to `auto.offset.reset`, delete the offset.
- A Kafka consumer that has run for longer than the retention can get all the kept records of a topic that it adds, even if it is set to `latest`.
- A feed that takes a dropped feed's name, and any table or feed that is made after a recovery of the catalog, begins its Kafka offsets at a multiple of 10<sup>15</sup>. Start it from 0 or the earliest offset.
- `INVALID_RECORD` now refuses an oversized Kafka record at once, and one without a key in an empty stream of a table with fewer partitions than streams. A batch that may hold
  saved records fails with `INVALID_PRODUCER_EPOCH`, and the producer goes on.
- Commands refuse an argument that is not UTF-8.
- Take a time from `Change.time()`, `Saved.time()` or `Scan.millis()`, and not from a stamp. The records `Change` and `Saved` have `time` as a last field.
- `tail --stream` fails where its stream gains partitions, and says how to go on. Add `--pass-hand-offs` if the order of a key does not matter.
- `put` and HTTP save a whole number in the field `timestamp`, which they used to ignore. Kafka consumers get it as the record's.
- Debezium: run `migrations.sql`, take the new `worker.properties`, `debezium.properties` and `replica.py`, and a new snapshot.
  `numeric`, `money` and `interval` are now strings, composites and NaN are kept, and a value that Debezium cannot convert stops the connector.
  To copy a further or renamed table, give `replica.py` another file.
- MirrorMaker: add the manual's lines.
- Upgrade all copies of the example `PostgresCopy` together: the first converts its table.
- Kafka Streams: do not turn changelogs off, as the manual used to advise. A task that moves then loses its state, so joins, aggregations and windows are not supported.
- Lines and events come in chunks also over HTTP/1.0. nginx and curl read them. A program that writes HTTP/1.0 to a socket itself must use an HTTP library, or read pages.
- Once `retention.size` trims a topic, Kafka consumers can seldom start at `earliest`. Start them at a time, or give them a feed with a stream for each shard.

### Acknowledged writes stay

- A node's old process cannot form a second majority after the node was started elsewhere. It stops with `CONFLICT`, as does a twin. Nodes may take over each other's addresses.
- A node that joins a shard again, after its disk was emptied, cannot elect another node's old disk.
- A founder on an empty disk rejoins its cluster, and a node with another cluster's folder stops.
- A restore from copied files is noticed, and no shard serves before it is recorded, so it no longer takes `cluster recover --restored`. Kafka offsets of the lost
  history are refused even if it had recoveries or restores of its own.
- After a restore or a forced recovery, no write goes into another table, and a new table never has a lost one's changes.
- A node that was added after a backup stops with `CONFLICT` if it returns with its replicas once the restored cluster serves. It no longer crashes the others.
- A node that missed a restore and returns on its newer folder drops its copy of the lost catalog, or stops. Its streams no longer lack changes.
- Nodes that return after a forced recovery follow it, and no replica is deleted before the shard's own nodes show that they hold it. A node with a history
  that no recovery knew of, or that took writes after it was given up, stops and keeps it, at every start. No recovery of an earlier release makes a node delete a replica.
- A forced recovery is refused while the operator reaches a cut-off majority that still takes writes. No write is acknowledged after a recovery has given up a part of it.
- The preview of a recovery promises no loss only where that is certain, and says when groups are lost.
- Nodes that a forced recovery has given up take no writes while its survivor is down.
- A catalog that a recovery has left out is not discarded with a revocation or a setting that only it has. Its nodes stop with `CONFLICT`.
- Going back to a left-out history deletes none of its tables, and gives no table another's changes. For a whole cluster it counts as a restore, so clients are told.
- A replica that lacks history is neither healthy nor ready. Replicas that are damaged in different places mend each other, and a repair whose sync failed is done again.
- On a shard's only copy, damage to the journal's end stops the start, and no longer passes as a torn write.
- A cluster that is upgraded from 0.3.0 also adopts a longer retention from the node that starts last, and its HTTP writers go on although it was once recovered.
- No clock that is ahead deletes fresh changes, and no node trims by a retention that has since been raised.

### Nothing takes effect late

- A write that was refused, or whose writer has died, is not saved later over newer ones. A drain or a node's return does not reorder a plain Kafka producer's records, even if others share its `client.id`.
- A request that was held up in a paused node does not undo a later one: a change of settings, a reshape, a drain, a token, or a group's drop, seek or commit.
- A Java writer is told of its lost writes however long it was quiet.
- An idempotent Kafka producer is told of a recovery or a restore however long it was quiet, and its late retry is not saved again, however many producers have come since.
- An idempotent Kafka producer's records are not saved twice when it takes a new epoch.
- A valid HTTP body is not saved in part with 429. A numbered writer's retry gets its first answer also after many large requests of others, and if it had over 1 MiB for one shard.
- A write that is sent after a move has returned follows the new layout.
- A Kafka batch is not saved twice after many lost refusals, or after a recovery or a long rest while over five were under way. Such a recovery, or a restore, fails five batches for each node in each partition of a producer other than librdkafka, so make a new producer then.
- A plain Kafka batch is not begun while one of its shards is full, and one that gets `KAFKA_STORAGE_ERROR` is not saved.
- An HTTP or Kafka request that was held up does not drop, create or reshape a feed after its client has gone on.

### Readers get right answers

- After the retention is raised, `earliest` has all that is kept. In a cluster of two or more, one clock that is ahead misdates nothing.
- A start at `earliest` keeps its head start if a leader changes, and does not make a node outgrow `retention.size`.
- Once all clocks, or a lone node's, are right again after being ahead, so are new changes' times and starts by time.
  That holds if they go back in several steps too, and Kafka groups skip nothing afterwards.
- A cursor does not expire for a change of another prefix, or of a partition that has left its stream.
- A recovery of the catalog from an old copy no longer changes Kafka offsets or revives those of a lost history or table. Streams no longer stall at a move or a drop that it has lost. HTTP writers and workers are told of a recovery also if they began after one that it has lost.
- The consumers of a group that a recovery or a restore has dropped skip nothing, or get an error, however late they return.
- A cursor of a stream that a restore or a recovery has taken back gets `CURSOR_UNSAFE`, and so does a commit to a group that it has lost. HTTP workers and writers that began after a snapshot are told of a rollback to it, and their ids now have 54 and 72 characters. The doctor names suspended tokens, as `TOKENS_SUSPENDED`.
- Once a forced recovery has returned, a reader that has seen lost changes gets no newer one, of any shard, also from a node that was away.
- The manual has a way back to the other history of only some shards. A log in an unknown format is refused with `UNSUPPORTED_VERSION`.
- After a recovery from a history that an earlier recovery had ended, a Kafka consumer that has read the other history gets an error, and skips nothing.
- A cursor of lost changes is refused however many elections have passed, also by `group seek`. A group's Java and HTTP workers are told of a lost history, and
  cannot save a checkpoint of it. No grant repeats an epoch after a restore.
- The doctor names a group whose checkpoint a recovery or a restore has given up, as `GROUP_UNSAFE`. A recovery stops no Kafka consumer at changes that both survivors have.
- The doctor names a disk that hangs, as `DISK_HUNG`, and status has `disk_hung`. A node logs why it refuses a Kafka client's SASL handshake.
- A busy node saves what a Kafka producer with `acks=0` had delivered to it before exiting.
- The metrics and the doctor count a stopped group's lag in new streams.
- A Kafka group skips nothing of a topic that was empty when it was given it. A dropped feed's offsets are refused in its successor, and a refused commit rewinds no group.
- A Kafka consumer is not told too early that it is at a partition's end, and one that polls seldom gets all its partitions.
- `tail` does not end at a retirement that a resize has undone, `tail --group` misses no new stream, and a worker that reads until now waits for a dead worker's streams.
- An HTTP worker that is behind gets its hindmost streams first. A group on a prefix feed does not hang at a hand-off.
- One stream's `CURSOR_EXPIRED` or `CURSOR_UNSAFE` fails an HTTP worker's whole page, which waits up to 1 s to hear from each stream. A fenced worker that commits lost changes gets `CURSOR_UNSAFE`.
- The Debezium recipe keeps NULLs, follows snapshots of small and empty tables, and stops at a change that it cannot follow.
- The OpenAPI file no longer requires a change's `stream`. A JSON value may repeat a name.
- `tail --json` piped into `put` copies Kafka records with their timestamps, whatever their keys.
- A read that is cut behind nginx and a tunnel no longer looks complete.
- A MirrorMaker without checkpoints does not copy everything again once its progress has expired. The Debezium recipe stops when a table is dropped or rewritten.
- A Kafka group skips nothing in the quiet partitions of a consumer that uses `assign()`, in a partition that retention had emptied, by its coordinator's clock, or from an offset that
  0.3.0 stored beyond the end. A group whose offsets are set in only some partitions reads the others from their oldest record.
- A Kafka group skips nothing after kafkajs has reset it to the latest, or in a topic without commits after a static member's restart.
- The earliest Kafka offset of a feed with a reused name is its first record's, so the end less the beginning counts its records.
- Under `retention.size`, a Kafka consumer from `earliest` no longer passes over changes that some shards keep. It gets an error.
- `group seek` moves a Kafka group's topics without commits too, and a rewound group skips nothing in them.
- A start at a time in the future gets `CONFLICT` if the clocks showed it before they were set back, and no longer all changes since.
- A change that is saved just after a restart is no longer dated before the outage.
- A Kafka consumer that adds a topic skips none of its kept records because one has expired. Nor does a group whose shard was down at two of its joins.
- A Kafka search by time finds no record, and does not fail, for a time that the clocks showed before they were set back.
- An idle stream's cursor does not expire for another table's trim.
- The Debezium copy stops at a table that others inherit from, at a second row under a snapshot row's deferrable key, and at a migration under
  `session_replication_role` or of a table with a space in its name.
  It also stops at partitioned, unlogged and foreign tables, views, and tables that share a topic. `migrations.sql` sets `REPLICA IDENTITY FULL`, so a row with a new key keeps its large columns.
- `INVALID_RECORD` names the cause when MirrorMaker sends a key to two partitions.
- Clocks that were corrected too far hide no rightly dated change from a start by time, nor that it has expired, and no longer inflate lag. If nothing was saved while they were ahead, such starts go on working.
- After all clocks were ahead, moves, recoveries and errors are dated rightly too. A prefix feed's lag counts only its own keys.
- An idle stream's cursor outlasts dropped layouts, and gets their hand-offs. A numbered HTTP writer's retry of a wide request gets its first answer while its changes are kept.

### Security

- A node that is cut off from the catalog stops serving a revoked token within 60 s. Revoking `first` also ends that of a host which was added later.
- A restore or a recovery of the catalog no longer revives a revoked token.
- Refusals name no hidden table or feed. A page of another origin cannot make a group. A read whose token is revoked ends with an error line.
- What size or a lowered retention trims, and what a drain moves away, leaves the journal within seconds. A rebuilt replica keeps nothing for longer than the others.
- Connections without a token keep no client out of a port, and none outstays its limit by not reading.
- A slow node no longer tells Kafka consumers that a valid token has no right, and librdkafka groups that start while tokens are suspended join once those are accepted.

### Fewer crashes and outages

- Many short-lived writers, and floods of tiny changes, no longer fill a small heap, even behind a hung disk. `group show` on a feed of many prefixes and streams causes no elections, and
  `braid doctor` waits for groups that take long to measure.
- Workers whose group has no room for a resize end with `TOO_LARGE`. A resize keeps no Kafka group from rejoining.
- A node that is short of memory no longer takes a kept-alive HTTP connection with large headers for a stalled one.
- These no longer end a node: reading large values, a Kafka record from before 1970, an unreadable page, a follower's full disk, and running out of inodes. The new metric `braid_merger_bytes` shows
  what mergers hold.
- A node fetches less ahead when hundreds of feeds have slow readers or wait for a stalled shard. Far more feeds can still fill its heap.
- A Kafka consumer of a wide topic, many HTTP readers of an often reshaped feed, many requests for a wide group and large bodies take turns or get 429, and end no node. An HTTP worker
  of many streams does not get 429 for good, and a feed with hundreds of moves stalls no node.
- One full or hung disk, and a pause or orderly restart of another node, no longer stop a shard. `node safe-to-stop` does not approve a node that is needed, even if it has stalled, or if the other copies are far behind or cannot reach each other.
- A feed of many prefixes causes no elections. The example `PostgresCopy` goes on past a frozen worker and a long key.
- A reader that is behind, and a replica that is rebuilt, gain on the writes also while disks are slow. A fast reader is not held to a slow team's pace.
- An exception from an `onReady` callback closes only its reader or worker. An interrupted `join` leaves no member, and a commit during a leave completes.
- A dead Kafka consumer no longer blocks `group seek` or `group drop`. The list of groups comes however many there are.
- `put` and `delete` wait for their `--timeout`. A missing locale mangles no argument, and another local cluster's bad file fails no command.
- A shard without a majority no longer stalls idempotent Kafka producers of other shards, or streams that once used it.
- Clients at `max.connections` shut out neither other nodes nor a node's own frontends.
- An HTTP worker passes a resize of a wide feed in a few pages, and the group and the doctor show a hand-off that holds it. Repeated resizes leave streams even.
- The live page, the metrics and the doctor work however many groups there are, and the doctor says if some are left out.
- A node whose btrfs is full starts again.
- A full disk's journal no longer takes the room that retention frees, and keeps room for a change of the settings. A shard resumes after a crash even if only a stuck disk has its newest entries.
- A shard resumes after a restart beside a link that is down, a full or hung disk, or a dead node's successor that has lost its disk. So it does after a SIGTERM just after another
  node's death, which can then take up to 7 s: give a node 10 s to stop. Status, `/ready` and `safe-to-stop` see a hung disk. The cluster is healthy 15 s after a slowdown, however many came before.
- Kafka consumers commit and start in their healthy partitions while another has no majority. The offsets of dropped feeds no longer fill a group.
- A coordinator that was cut off expels no live members. Another cluster at a node's old address ends no client.
- Retention and a drain free a single full disk, and a rebuild leaves a node that it has filled. A size limit frees full disks whose history is all in open files.
- An idempotent kafkajs producer goes on after a failed request, and a retry whose sequence number went to other saved records is refused. A Kafka producer that spreads keys is refused also when it has very many.
- HTTP requests with long lists no longer end a node. A secured node that cannot reach its own port no longer tells Kafka producers that their token has no right.
- Many or wide groups no longer end a node or cause elections, and a cluster that they had ended starts again. `group seek` prints one row for a group of the whole feed.
- A Kafka flood holds up another table's large batches less.
- Many Kafka producers at once wait for a small node. They were disconnected for memory, and plain ones then saved records twice.
- Ending or reopening a history file with very many partitions in each window no longer exhausts a small heap.

### What it costs

- Groups count against the heap, and a new one beyond a twelfth of it gets `TOO_LARGE`: 302 of 4,096 streams fit in 1 GB. Those that you have go on.
- A secured cluster stops serving clients once its catalog has been down for 40 to 60 s, and a node that starts during such an outage serves none.
- A refusal of a write can come 0.5 s later. A node that wakes from a pause of 2 s closes its HTTP and Kafka connections, and clients retry.
- Kafka partitions that are behind take turns, 64 at a time with a heap of 1 GB. `cluster recover --force` can take 3 s longer.
- A cluster's first start takes 2 s longer, and a node is ready only once it has checked its history files.
- A node that holds a shard's only copy syncs twice for each commit.
- A group's join, seek or drop takes one more round trip, as does reading an entry of over 64 KiB that exceeds the reader's credit.
- A Kafka connection's first fetch, and its first after a rest of 5 s, can take 1.1 s longer.
- After a recovery of the catalog, the next new table or feed needs a leader in every shard.
- A Kafka consumer's first join takes two more round trips and a later one takes one, and a plain Kafka batch after a rest one more.
- Measuring the lag of a prefix feed reads the group's backlog once on each shard's leader.
- The first writes after a node's start can wait for one more round trip, and each Kafka search by time takes one more. So does finding a Kafka coordinator in a secured cluster.
- A node that returns after a forced recovery may stop with `CONFLICT` if its clock is behind the survivor's, since its changes may be newer than they seem.
- If the survivor of a forced recovery goes down before it is done, its shard waits for it or for a second recovery.
- With a small heap, a shard keeps fewer sequence numbers for retries, so the retry of a batch over very many partitions can get `WRITER_FORGOTTEN` sooner.
- While a node is short of memory for Kafka requests, it reads one at a time from each connection, and large ones take turns.

## 0.4.0

### To upgrade

Stop all nodes once, and give Java clients the new jar: a mix of releases is refused with
`UNSUPPORTED_VERSION`. Data, cursors, groups, tokens and Kafka offsets keep working. There is no way back to 0.3.0 with the
same folders, so take a backup.

On the nodes:

- Check each `braid.conf`. These now stop the start: `1M`, `500Gb`, a path with a leading `~` or a `$VARIABLE`, a `tuning.tick` over
  200ms, and an unquoted value with stray quotes, a `;` or `//` comment, or a final `;` or `,`. A node that ran with `data = ~/d` has its
  data in `./~/d`. A `#` inside quotes now belongs to the value.
- `retention`, `retention.size` and `replace.after` now belong to the cluster, which adopts the most that any
  file keeps. If only some nodes had a size limit, there is none. Check `braid cluster status`, and use `braid cluster set` to keep less.
- Run `braid doctor` before writers start. A Kafka offset that was stored beyond its topic's end cannot be recognised once the topic has grown past it.
- Let Kafka clients reach every node's Kafka port: all nodes now serve them.
- Back up with `tar -S` or `rsync -S`, since history files can be sparse.
- A node admits one subscription for each 32 KiB of heap, and on a secured cluster one token gets four fifths of those and of `max.connections`.
  Raise the heap or the limit if you need more.
- Run `chmod 700` on each data folder; new ones are made so. A new node needs a `zone` if all the others have one.

In programs and scripts:

- New cursors have 64 characters, or 48 bytes. Widen a column that holds them.
- `BraidClient.close()` throws `CLOSED` if it gives up on a write. `Change` has two more components, `hasKey` and `timestamp`.
- A change from a Kafka producer may have an empty key or none: `"key": null` in JSON.
- A change's `stream` is never wrong. A whole feed or a partition has it only with `--until-now` or `until_now=true`, and not during a move or
  while the catalog has no majority. To have it while following, read by stream.
- The client library also depends on zstd-jni and aircompressor. `AdminProtocol.Recovered` has four more components.
- `cluster recover N` refuses a shard whose running nodes can elect a leader by themselves.
- `bench/kafka/run --braid-door http` is now `braid bench --http lines`.
- Your own implementations of `Source` must add `obstacle()`.
- HTTP writes, `braid put` and `braid delete` fail at once with `DISK_FULL`. Retry when there is room.
- `feed drop` drops the feed's groups too, except Kafka groups. A move needs a majority of every shard that it touches.
- A new prefix feed has limits on its prefixes times its tables and streams. Split a larger one.
- Paths in the source tree have moved: `bench/kafka/run`, `testing/audit/run`, `frontends/kafka/examples` and `server/cli/target`.

Over HTTP:

- In a query `+` is a space. Write the group `c++` as `c%2B%2B`, or the read makes a new group.
- Events include `event: progress`, and a retryable refusal is a `failure` event with status 200. A parser of your own must look at the name.
- A line may begin with spaces after 15 s of quiet. To know that a read of lines was complete, add `progress=true` and check the last line.
- An unknown field of a change is refused even if it is null, and so is a request with over 100 header fields.
- `/ready` answers 200 with `"forming": true` while a new cluster forms. To wait for the cluster, wait until that field is gone.
- A client that sends `Accept-Encoding: gzip` now gets it, which limits one connection to about 200,000 changes a second. For more, ask for `identity`.
- A write to a node that has lost most of the cluster gets `UNAVAILABLE` after about 1 s, not `TIMED_OUT` after 10 s. It may still be saved.
- A writer id from before a forced recovery gets `WRITER_FORGOTTEN`. Make a new one.

With Kafka clients:

- A producer that spreads one key over partitions, as round-robin does, gets `INVALID_RECORD`. Use a partitioner that goes by the key.
- A record's timestamp is now its producer's. A search for a time before a removed record is an error, so seek to the beginning, not to time 0.
- If only some shards are full, the first batches of a producer that is not idempotent to meet one fail with `INVALID_RECORD`. They used to wait.
- A commit beyond a partition's end is refused, and so is a replication factor above 3.
- A group starts a partition without a commit at its oldest record if it would otherwise skip some, even
  with `latest`. To start at the end, delete its offsets.
- Existing tables keep their keys' partitions, which differ from a new table's. Call `repartition()` before you join one.
- Debezium's heartbeats are now saved, so `__debezium-heartbeat.PREFIX` must exist. Your copy may be wrong if you dropped events by `source.lsn`,
  or captured large columns without `REPLICA IDENTITY FULL`: take a new snapshot with the new recipe and a new `topic.prefix`.
- MirrorMaker into Braid fails at its start once retention has removed some of its progress. It could copy idle partitions again.
- Kafka Connect's distributed mode is refused also with topics made by hand. It lost its offsets to retention.

### Failures

- A paused, cut-off or destroyed node costs less. The timers follow the delays that a process has seen.
- One-way and partial cuts no longer hold up clients for seconds. A node that cannot serve sends them on, also over HTTP and Kafka.
- A node with a delayed or capped network, a slow disk or repeated pauses loses its roles, and `braid doctor` names it.
- With one node dead for 10 s, the other two can restart, and service returns with no operator. A voter that has been
  out of reach for 5 s cannot stand in for another until it has caught up.
- `braid cluster recover all` previews and recovers every stuck shard, says whether the survivors agree, and outlasts a power cut.
- A node that returned on an old disk during a move of its shard could lose an acknowledged write.

### Reading


- `earliest` reads every shard from its own oldest retained change. Uneven trims or a wrong clock could hide changes.
- A cursor from changes that were lost to a restore or a deposed leader gets `CURSOR_UNSAFE`, with no step of yours. A forced recovery's safe
  point is the last known commit, and the command answers only once the survivor has saved the recovery.
- Before it gets `CURSOR_UNSAFE`, a live reader may still get newer changes of shards in which it lost nothing.
- Backup and restore are documented, and `braid cluster recover --restored` tells Kafka clients of a restore.
- A Kafka group no longer skips records after a commit beyond the end, in a quiet partition, or in a topic made after it joined.
- HTTP works behind nginx with only `proxy_pass`, and a cut read fails instead of ending normally. An `EventSource` retries when a node
  is full, and npm's misses nothing when it reconnects.
- HTTP teams can be workers of a group, with shared streams and fencing, and a reader of the whole feed can have a group.
  The limit of 512 HTTP readers is gone.
- `braid group seek` takes a cursor, one stream or a Kafka offset.
- A Java client that names its zone, or has `BRAID_ZONE`, reads from nodes there.
- A Kafka search by time is exact, and the error for a seek beyond the end holds on every node. A kept offset is no longer called expired.
- `braid tail` says on standard error which shard it waits for.
- Readers no longer hang when about 50 resume at once on a quiet stream, or wait for a time in the future.

### Writing

- A write that a forced recovery lost is never saved again. Idempotent Kafka producers are told of a loss and go on; they could hang for good.
  For this, a shard that they use waits up to 30 s for the others after all its replicas have restarted.
- A shard forgets a writer only after 10,000 newer ones, never by time. No clock decides which Kafka producers are forgotten.
- A Kafka producer that is not idempotent is slowed under load, so with no failure each record is saved once and in order.
- An overtaken batch is no longer reported as saved, and librdkafka's delivery reports no longer name other records' offsets.
- A Kafka record comes back as it was produced, also without a key. A new topic of one partition keeps the order sent.
- Kafka Streams can join new tables with equally many streams, and MirrorMaker 2 copies from Braid with its defaults.
- On full disks, a Kafka producer that is not idempotent is told the cause, and its retries are not saved twice.
- snappy and zstd work with a `noexec` temporary folder.

### Operations

- A node has one memory budget for its connections. Small or unfinished requests of any protocol could stop it.
  What goes beyond the limits on requests, readers and groups is refused quickly.
- A table or token that floods a node no longer holds up light writers, unless they share its `BraidClient` or both use Kafka. `braid doctor` and the metrics name the heaviest table, token and group.
- Every setting can come from `--set` or the environment, and clients follow nodes to new addresses. See orchestrators.
- Opening or reshaping thousands of streams no longer stalls nodes, nor does a Kafka request of many oversized batches.
- A node with a shard's only copy and a damaged journal refuses to start. It used to drop acknowledged writes.
- No node's file can shorten the retention, and an expired value is erased from every file.
- Dropped feeds, removed nodes and revoked tokens are shed, also those that 0.3.0 left. So are old layouts while a node is down, and the history of
  shards that left a node which had lost its journal.
- A node with a full disk is not ready and passes its leaderships on, and retention frees disks that are all full. After a failed `fsync`,
  a node writes again what it vouches for.
- Idle partitions and groups add at most about an eighth to the journal's bytes. `braid_partitions_examined_total` is new.
- Every address of a host name is tried, and looked up afresh. A Kafka connection whose host has vanished is closed.
- `doctor` names expired Kafka groups and topics that cannot be joined. A shard without a majority gives `UNAVAILABLE` with its nodes.
- Status names only feeds that the token may see, and a Kafka group from before its cluster was secured is only for readers of its topics.
- Durations may be written `7 days`, `2w` or `1h30m`, and times as PostgreSQL and `date` print them. HTTP serves `HEAD`.
- The audit also tries forced recovery, restore, retention and one-way cuts under load. `--scenarios` picks parts.

### Speed

Performance has the figures.

- A shard's leader sorts and compresses a block once, and the same bytes go to the replicas, the history and the readers. Reading a single
  partition of a very busy shard from history now reads more.
- History is compressed with zstd, and takes about 40% less room. Under heavy load a node writes each change once, not twice.
- Checking, compressing and applying changes use a node's other cores.
- One rule routes writes, and the number of proxies follows the load.
- Catching up goes as fast as live readers can bear, not at a fixed rate.
- HTTP uses several threads and makes a page's JSON once. Kafka consumers that are behind share their batches.
- The tick follows what a round of messages costs, so small clusters wait less, for somewhat more CPU.
  `tuning.tick = 20ms` on every node keeps the old trade, and `braid_tick_seconds` shows it.

- `braid bench` and the Java writer need less CPU, and the benchmark reads one team on several threads. `workloads/capacity.json` is new.
- TLS on the native port and between nodes costs less. A node says in its log when BoringSSL cannot load, and how to cure it.
- Large payloads are copied once on their way to a socket or the journal, and a busy journal reuses its files.

## 0.3.0

Upgrade one node at a time. Data, cursors, groups, tokens and configuration
files of 0.2.0 open unchanged, and its clients work with the new nodes.

The catalog, groups and retention:

- A reader or group that starts at `earliest` has a head start, so the next trim no longer gives it
  `CURSOR_EXPIRED`. For that, history stays on disk 1% longer.
- A catalog with no founder among its voters comes back from a power cut, and from a change of all addresses.
- A resize that adds only streams with no partitions takes effect. It was always called off.
- A group whose shard has no room for its checkpoint retries twice a second. It retried without a pause.
- Moves no longer fill the catalog for good: above 1 MiB it drops the layouts whose changes are gone.
  That begins once every node runs 0.3.0. From then on a node of 0.2.0 is refused with `UNSUPPORTED_VERSION`,
  and a consumer that keeps its own cursors should save an idle stream's now and then.

Large clusters:

- Above 96 nodes, writes pass through junctions, so a node's links and messages no longer grow with the cluster.
- `cluster status` is right on a network whose first packets to a new peer take seconds. It took most nodes for down.
- A read through a node that has gone deaf to the others moves on within 2 to 6 s. It could wait for 20 s.
- A busy writer keeps to its gateway while a shard changes its leader. Its lanes used to scatter, which could overload the entrances.
- A writer that loses its entrance tries another zone next, and no longer tries one entrance after another when all are slow to greet.
- Leaders propose once a tick, which takes a fifth off the CPU and adds about 6 ms to the p99.
- A gateway asks for a resend of all that went to a lost node. Some writers used to wait 2 s for it.
- A relay waits less for a late page, and passes over a replica that does not greet.
- Whole feeds are merged on followers all over the cluster. All of them were merged on the leader of shard 0, which often leads the catalog too.
- A cluster of over 192 shards with over 8 for each node batches for 40 ms, on a quarter less CPU. `tuning.tick = 20ms` keeps the old wait.
- A node with one core uses only the quick compiler, and is warm in seconds.
- `feed rebalance` asks each shard a few times instead of once for each run of partitions, which could stall nodes into an election.
  It is refused while a shard of the feed is led by a node of 0.2.0.

Reading and benchmarks:

- A reader of a whole feed, or of a stream of hundreds of shards, waits far less when writes are sparse.
- History is read much faster from a table with over 20,000 partitions a shard, and such a table no longer slows the readers of others.
- With several generators, `braid bench` prints each second's figures for all together, names those that have not come, and bears a
  network whose first packets take seconds. Its report counts the nodes that missed a sample in `silent_servers`.

The doors and operations:

- A reader of HTTP pages of a whole feed no longer falls behind on a large cluster. A page goes on until it has caught up, and the next one finds the same merger.
- A few hundred HTTP readers that stopped reading could exhaust a node's memory and stop it. Pages now share 64 MiB, and get shorter beyond that.
  Streams share a quarter of the heap; beyond it the one that has waited longest ends with `OVERLOADED`, and can be resumed.
- So could Kafka consumers that stopped reading, and producers that stopped within a request. They now share bounds, and those that
  have stalled longest are disconnected.
- Kafka's admin requests may name 8,192 topics or groups, and `validateOnly` refuses an invalid name or number of partitions.
- `doctor` says when a founder has not started, and escapes a group's name in the commands that it suggests.
- A group with a slash in its name can be used over HTTP.
- A request that times out gives the reason of a live node, such as a lost majority, instead of the last dead node's address.
- Resuming a whole feed or a partition no longer waits for the catalog's leader.
- The page and the metrics cost less than half as much, and measuring a group's lag writes nothing.
- `put` and `delete` refuse a key or value such as `-h7Zq`, and point to `--`. They printed the help and exited with 0 without saving.
- `tail --join` says when its token was revoked, and `security init` when `--also` has no effect. Folders with a quote in their name work.
- A configuration file that is not UTF-8 is refused with its line, and such a byte in a comment is ignored.

## 0.2.0

Upgrade one node at a time. Data, cursors, groups, tokens and configuration
files of 0.1.0 open unchanged, and its clients work with the new nodes.

To check before you upgrade:

- Only a token with `--admin '*'` may seek or drop a group that was made before its cluster was secured. Any token could.
- A start that is a word, such as `yesterday`, is refused with `INVALID_ARGUMENT` instead of `CURSOR_DAMAGED`.
- A node takes 4% of its host's memory at its start, and at least 224 MB; `BRAID_JAVA_OPTS=-Xms...` sets another size. A `-Xmx` below
  224 MB is refused. Copy `conf/node.options` again if you have edited it.
- Copy the systemd unit again. It now keeps other users out of the data folder.
- If the cluster has ever had a forced recovery, Kafka offsets after it are renumbered.
  Stop the Kafka consumers of the partitions concerned, and seek them to a time once all nodes are upgraded.

Writing:

- A writer that is behind keeps its backlog until its shards can take it. Overload used to feed itself, and could stop a node.
- With many clients, a small cluster batches for up to 20 ms instead of 5, on half the CPU. `tuning.tick = 5ms` keeps the old wait.
- A busy shard's third copy follows about 0.1 s behind the two that acknowledge a write.
- A writer with few writes no longer needs a second round trip for most of them.

Reading:

- A reader that starts at `earliest` no longer gets `CURSOR_EXPIRED` if a trim falls within its opening.
- Many readers that fall behind together share their history reads, and live readers go before them.
- Nodes reach full speed sooner after a start, and cost less when idle.
- `braid bench` reports the history that a catch-up read.

Kafka and HTTP:

- A Kafka offset among changes that a forced recovery gave up is refused. It could skip changes without a word.
- Many Kafka consumers that fall behind catch up together, and a node's cache for them takes 192 MiB instead of 1 GiB.
- A Kafka search by time returns the record's timestamp, `earliest` outlasts a trim, and a request may name 8,192 partitions.
- A node starts its doors' libraries before it joins, so a first request no longer waits for them.

Security and operations:

- A forbidden write no longer fails other writes of the same client.
- A token no longer sees the lag of a feed that it cannot read.
- A node that its peers refuse logs why, and a client at the HTTP or Kafka port is told the right one.
- The page and the metrics cost the nodes less, most of all while groups are behind. Many groups' lags are measured less often.
- Commands start sooner, `tail` prints faster, and both find a local cluster whose first node is down.
- A new cluster no longer stalls for 15 s if two of its founders restart while it forms.
- The catalog comes back from a power cut that strikes just after it has gained a voter.
- `cluster up` no longer counts a node that was removed.

Groups:

- When the groups of a shard fill its 6 MiB, the next gets `TOO_LARGE`. It used to time out, blaming the leader.

Large clusters:

- Above 96 nodes, a writer needs one connection instead of one for each 48 nodes.
- Readers are spread evenly over the followers. They used to share the leaders, by chance.
- Planning where replicas go no longer stalls the catalog's leader.
- In a new cluster of 12 nodes or more, the loss of the catalog's majority stops no shard.

## 0.1.0

The first release.

- Tables with three fsynced replicas, and writes that are saved once however often they are retried.
- Feeds as views over tables, with merged streams, 36-byte cursors, and moves of partitions between streams.
- Groups with checkpoints, which keep each key in order through a move.
- Three doors: a Java client library, the Kafka protocol, and HTTP with JSON.
- TLS on every port, certificates between nodes, and tokens with rights on tables and feeds.
- Adding, draining and removing nodes, and rebuilding a dead one's replicas.
- The `braid` command: local clusters, tables, feeds, groups, `put`, `tail`, `bench`, `simulate` and `demo`.
- A release archive with a start script, a documented configuration file and a systemd unit.
- `braid doctor`, a live page, health endpoints and Prometheus metrics.
