# Bugs

One file for each bug: who found it, how it showed, its cause, the fix, its cost and its test. Some are still open, and say so.

| Entry | Bug |
| --- | --- |
| [abandoned-join](abandoned-join.md) | An interrupted join left a member that stalled its group for good |
| [absence-not-recorded-in-time](absence-not-recorded-in-time.md) | A shard waited for a dead node although the next crash came 10 s later |
| [absent-voter-beside-stuck-disk](absent-voter-beside-stuck-disk.md) | A leader gave up its only useful follower |
| [accept-loss-gave-up-everything](accept-loss-gave-up-everything.md) | `accept-loss` promised to give up what follows the damage, and gave up everything |
| [accept-loss-made-before-the-refusal](accept-loss-made-before-the-refusal.md) | An `accept-loss` from before the damage gave up acknowledged writes |
| [accept-tokens-file-misread](accept-tokens-file-misread.md) | A comment in the file of accepted tokens revived a revoked one |
| [acknowledged-after-its-part-was-lost](acknowledged-after-its-part-was-lost.md) | A write was acknowledged after a recovery had given up a part of it |
| [added-node-returns-with-lost-replicas](added-node-returns-with-lost-replicas.md) | A node added after the backup returned with its lost replicas |
| [added-topic-refused](added-topic-refused.md) | A Kafka consumer that was older than the retention could never read a topic that it added |
| [added-topic-skipped-kept-records](added-topic-skipped-kept-records.md) | A Kafka consumer that added a topic skipped its kept records if one had expired |
| [agreeing-survivors-told-nobody](agreeing-survivors-told-nobody.md) | A recovery from two agreeing survivors stopped no group, and revived a token |
| [aiokafka-hangs-in-stop](aiokafka-hangs-in-stop.md) | An aiokafka group stood still after faults, with no error |
| [alarms-judged-by-other-rules](alarms-judged-by-other-rules.md) | No alert for held shards, an alarm that stayed, and a variable as a zone |
| [all-clocks-misdated-later-changes](all-clocks-misdated-later-changes.md) | After all clocks had been ahead, every later change was misdated |
| [anchor-deleted-other-files](anchor-deleted-other-files.md) | A node deleted any file named `anchor.*` |
| [announcement-admitted-a-newer-folder](announcement-admitted-a-newer-folder.md) | An announced restore admitted a newer folder |
| [announcement-renumbered-sound-shards](announcement-renumbered-sound-shards.md) | An announcement voided the offsets of sound shards, and its preview hid that |
| [announcement-spared-two-rolled-back-disks](announcement-spared-two-rolled-back-disks.md) | An announcement spared a shard with two rolled-back disks |
| [another-clusters-file](another-clusters-file.md) | A command failed for the settings file of another local cluster |
| [another-tables-retention-ended-all-erasing](another-tables-retention-ended-all-erasing.md) | One table with a long retention capped the erasures of all others |
| [anybody-could-use-a-sources-name](anybody-could-use-a-sources-name.md) | Anybody could open or drop a source's writer name |
| [approved-stop-made-most-nodes-refuse](approved-stop-made-most-nodes-refuse.md) | An approved stop beside a cut made most nodes refuse clients |
| [assigned-group-skipped-quiet-partitions](assigned-group-skipped-quiet-partitions.md) | A Kafka group that used assign() skipped what came to its quiet partitions |
| [backfill-changed-places](backfill-changed-places.md) | After a backfill, results by event time were wrong |
| [backup-over-a-newer-folder](backup-over-a-newer-folder.md) | A backup that was copied over its folder restored nothing |
| [backup-without-an-anchor](backup-without-an-anchor.md) | A backup from after an upgrade on full disks was restored unnoticed |
| [batch-half-saved-beside-full-shards](batch-half-saved-beside-full-shards.md) | A plain Kafka batch was saved in part beside full shards, or saved though it was refused |
| [batch-without-records-broke-clients](batch-without-records-broke-clients.md) | A batch without records made clients spin, fail or read everything again |
| [bench-cut-lets-connections-through](bench-cut-lets-connections-through.md) | The benchmark's cut let connections through |
| [body-half-saved-with-429](body-half-saved-with-429.md) | A valid HTTP body got 429 with most of it saved |
| [burst-of-groups-passed-the-room](burst-of-groups-passed-the-room.md) | A burst of groups, or growth in small steps, passed the heap's room |
| [busy-consumers-end-is-old](busy-consumers-end-is-old.md) | A busy Kafka consumer's end was up to a second old |
| [busy-partition-starved-a-fetch](busy-partition-starved-a-fetch.md) | One live partition starved a Kafka consumer's others |
| [callback-stopped-the-client](callback-stopped-the-client.md) | One reader's failure in onReady stopped the whole client |
| [catalog-forgot-a-restore](catalog-forgot-a-restore.md) | A recovered catalog forgot a restore, and Kafka offsets went back |
| [caught-up-fillers-kept-their-pages](caught-up-fillers-kept-their-pages.md) | A Kafka consumer that caught up on a wide topic still ended its node |
| [changes-after-a-define-were-left-out](changes-after-a-define-were-left-out.md) | Changes after a `define` were left out, and nothing said so |
| [changing-rules-stopped-all-trims](changing-rules-stopped-all-trims.md) | A change of any table's rule every second stopped all trims |
| [checked-exception-stopped-the-client](checked-exception-stopped-the-client.md) | A checked exception in onReady stopped the whole client |
| [checker-wanted-an-error-before-the-recovery](checker-wanted-an-error-before-the-recovery.md) | The checker wanted `CURSOR_UNSAFE` before the recovery |
| [checkpoint-after-an-unnamed-rollback](checkpoint-after-an-unnamed-rollback.md) | A checkpoint vouched for changes that a rollback had taken |
| [checkpoint-outgrew-a-frame](checkpoint-outgrew-a-frame.md) | A large checkpoint ended all nodes of its shard, again at every start |
| [checkpoints-waited-for-a-sources-deletes](checkpoints-waited-for-a-sources-deletes.md) | A source's checkpoints waited for its deletes |
| [checks-swallowed-by-callbacks](checks-swallowed-by-callbacks.md) | The simulation did not fail on wrong answers that a library's reader got |
| [chooser-overtook-a-live-worker](chooser-overtook-a-live-worker.md) | A worker that chose its streams overtook a live one |
| [client-id-broke-log-lines](client-id-broke-log-lines.md) | A Kafka client could write lines of its own into a node's log |
| [clients-shut-out-nodes](clients-shut-out-nodes.md) | Clients at the connection limit shut out other nodes and the frontends |
| [clock-ahead-saved-a-batch-twice](clock-ahead-saved-a-batch-twice.md) | After a recovery, a Kafka producer saved a batch twice if its clock was ahead |
| [clocks-set-in-turn-misdated](clocks-set-in-turn-misdated.md) | Clocks that were set right one after another misdated changes for five seconds more |
| [clocks-trimmed-fresh-changes](clocks-trimmed-fresh-changes.md) | Two clocks that were ahead deleted fresh changes |
| [close-hid-unsaved-writes](close-hid-unsaved-writes.md) | close() returned normally with writes that were not saved |
| [commit-beyond-the-end-stood](commit-beyond-the-end-stood.md) | A commit beyond the end, made in an outage, stood |
| [commit-during-a-leave](commit-during-a-leave.md) | A commit during a leave never completed |
| [commit-hid-why-a-worker-ended](commit-hid-why-a-worker-ended.md) | A commit said FENCED when the worker had ended for another reason |
| [commit-to-a-lost-group](commit-to-a-lost-group.md) | A commit to a group that a restore had lost got NOT_FOUND |
| [commits-defeated-the-poll-timeout](commits-defeated-the-poll-timeout.md) | Commits from another thread defeated `pollTimeout` |
| [committing-worker-ignored-refusals](committing-worker-ignored-refusals.md) | A worker that committed often stayed on a cut-off node, and its commits never timed out |
| [compacted-consumer-misses-keys-after-a-loss](compacted-consumer-misses-keys-after-a-loss.md) | A consumer that was loading a compacted topic missed keys after a loss |
| [compacted-record-could-not-be-skipped](compacted-record-could-not-be-skipped.md) | A compacted record could not be skipped |
| [compaction-accepted-by-name](compaction-accepted-by-name.md) | A user's topic could be promised compaction by its name |
| [complete-missed-an-uncompacted-record](complete-missed-an-uncompacted-record.md) | --complete had no effect on a record without a key that was not compacted yet |
| [complete-revived-deleted-keys](complete-revived-deleted-keys.md) | After a loss of values, --complete brought deleted keys back |
| [complete-through-named-an-open-millisecond](complete-through-named-an-open-millisecond.md) | Changes came at a time that `complete_through` had covered |
| [confirmations-starved](confirmations-starved.md) | A read of the present could wait for as long as writes went on |
| [connect-lost-its-position-in-a-test](connect-lost-its-position-in-a-test.md) | A test of Debezium failed now and then |
| [connections-took-all-files](connections-took-all-files.md) | Idle connections used up the open files |
| [consent-covered-a-second-recovery](consent-covered-a-second-recovery.md) | One consent covered a second recovery |
| [consent-file-of-another-user](consent-file-of-another-user.md) | A consent file that root had made kept its node from starting |
| [consent-idle-on-a-full-disk](consent-idle-on-a-full-disk.md) | A consent does nothing on a wholly full disk (open) |
| [consent-made-before-the-stop](consent-made-before-the-stop.md) | A consent file that was made on a running node gave up later writes |
| [control-characters-reached-the-terminal](control-characters-reached-the-terminal.md) | Other teams' text reached the operator's terminal raw |
| [cooperative-restart-orphaned-a-partition](cooperative-restart-orphaned-a-partition.md) | A static member that restarted within a cooperative rebalance left a partition unread |
| [coordinator-for-a-suspended-token](coordinator-for-a-suspended-token.md) | A librdkafka group that started while tokens were suspended stood still afterwards |
| [coordinator-missed-a-write](coordinator-missed-a-write.md) | After a handover was called off, a group's commit could be undone |
| [coordinators-clock-hid-new-records](coordinators-clock-hid-new-records.md) | A coordinator's clock that was ahead made a new Kafka group skip records |
| [copied-file-lived-twice](copied-file-lived-twice.md) | A file that was copied while a replica was down lived for twice the retention |
| [copy-committed-ahead-of-its-file](copy-committed-ahead-of-its-file.md) | The Debezium copy lost events at a Ctrl-C, and revived rows in a replay |
| [copy-differed-silently](copy-differed-silently.md) | Three more ways in which the Debezium copy silently differed |
| [copy-kept-a-row-that-braid-lost](copy-kept-a-row-that-braid-lost.md) | After a restore and a repair, a group's copy kept a deleted row |
| [copy-lost-a-row-whose-key-changed](copy-lost-a-row-whose-key-changed.md) | A restart of Connect lost a row whose key had changed |
| [copy-lost-large-columns-under-a-new-key](copy-lost-large-columns-under-a-new-key.md) | The Debezium copy lost a large column when its row got a new key |
| [copy-lost-values-of-some-types](copy-lost-values-of-some-types.md) | The Debezium copy lacked columns of some types, and had nulls for some values |
| [copy-misplaced-an-empty-snapshot](copy-misplaced-an-empty-snapshot.md) | The Debezium copy misplaced a snapshot of an empty table |
| [copy-mixed-tables-of-one-topic](copy-mixed-tables-of-one-topic.md) | The Debezium copy mixed the rows of two tables |
| [copy-of-partitioned-table-stayed-stale](copy-of-partitioned-table-stayed-stale.md) | The Debezium copy of a partitioned table stayed at its snapshot |
| [copy-of-unlogged-table-stayed-stale](copy-of-unlogged-table-stayed-stale.md) | The Debezium copy of an unlogged table stayed at its snapshot |
| [copy-resumed-ahead-of-its-file](copy-resumed-ahead-of-its-file.md) | The Debezium copy skipped records after a power cut |
| [copy-stopped-at-kafka-records](copy-stopped-at-kafka-records.md) | `tail --json` piped into `put` stopped at some Kafka records, and dropped timestamps |
| [copy-undid-a-commit-that-waited-for-a-standby](copy-undid-a-commit-that-waited-for-a-standby.md) | A copy undid a commit that waited for a synchronous standby |
| [copy-was-healthy-for-a-moment](copy-was-healthy-for-a-moment.md) | Status called an unnamed restore healthy for a moment |
| [copy-without-rows-passed-a-migration](copy-without-rows-passed-a-migration.md) | A Debezium copy without rows took a table whose migration it had passed over |
| [copy-wrong-for-five-more-sources](copy-wrong-for-five-more-sources.md) | The Debezium copy ran on with wrong rows in five more cases |
| [crash-beside-stuck-disk](crash-beside-stuck-disk.md) | Beside a full or hung disk, a leader's crash stopped its shards |
| [crowd-never-opened-a-name](crowd-never-opened-a-name.md) | Two dozen programs kept each other from opening a name |
| [cursor-expired-with-nothing-missed](cursor-expired-with-nothing-missed.md) | A cursor expired although its stream had lost nothing |
| [cursor-taken-for-another](cursor-taken-for-another.md) | A cursor was taken for that of something else |
| [cut-log-led-alone](cut-log-led-alone.md) | One flipped bit made the first node of a grown cluster lead alone |
| [cut-off-coordinator-expelled-members](cut-off-coordinator-expelled-members.md) | A coordinator that had been cut off expelled a Kafka group's live members |
| [cut-off-majority-during-a-recovery](cut-off-majority-during-a-recovery.md) | A majority that is cut off acknowledges writes during a forced recovery |
| [cut-off-node-raised-outage-alerts](cut-off-node-raised-outage-alerts.md) | One node that was cut off raised the alerts of an outage |
| [cut-off-zone-held-new-readers](cut-off-zone-held-new-readers.md) | Each node of a cut-off zone held a call for 3 s |
| [cut-read-behind-a-tunnel](cut-read-behind-a-tunnel.md) | A cut HTTP/1.0 read looked complete behind a tunnel |
| [damage-passed-as-a-torn-write](damage-passed-as-a-torn-write.md) | On an only copy, damage to the journal's end passed as a torn write |
| [damaged-journal-vouched](damaged-journal-vouched.md) | An empty disk and a damaged one elected a leader, and lost writes in silence |
| [dead-kafka-member](dead-kafka-member.md) | A dead Kafka member blocked `group seek` and `group drop` for good |
| [dead-newcomers-made-all-nodes-refuse](dead-newcomers-made-all-nodes-refuse.md) | Dead nodes that were still being copied to made every node refuse its clients |
| [dead-node-holds-up-erasures](dead-node-holds-up-erasures.md) | A dead node holds up the end of every erasure (open) |
| [dead-shard-stalled-all-producers](dead-shard-stalled-all-producers.md) | One shard without a majority stalled idempotent Kafka producers that did not use it |
| [dead-shard-stalled-healthy-partitions](dead-shard-stalled-healthy-partitions.md) | A shard without a majority stopped Kafka consumers in their healthy partitions, and one for good |
| [dead-writers-batch-saved-later](dead-writers-batch-saved-later.md) | A dead writer's batch was saved behind its successor's |
| [deaf-parent-was-asked-again](deaf-parent-was-asked-again.md) | A node asked its deaf parent for the catalog again |
| [debezium-defaults-misplaced-tables](debezium-defaults-misplaced-tables.md) | The Debezium recipe misplaced some tables' changes, and broke updates in others |
| [debezium-invented-values-of-a-later-key](debezium-invented-values-of-a-later-key.md) | The Debezium recipe invented values for a column that later became the key |
| [debezium-lost-the-keys-of-partitions](debezium-lost-the-keys-of-partitions.md) | Debezium's events had neither key nor old row if only the partitions had keys |
| [debezium-migrations](debezium-migrations.md) | The Debezium recipe's copy was silently wrong after a shift of keys or a migration |
| [debezium-nulls-and-snapshots](debezium-nulls-and-snapshots.md) | The Debezium recipe saved defaults for NULL, and kept deleted rows |
| [debezium-read-changes-by-a-later-catalog](debezium-read-changes-by-a-later-catalog.md) | Debezium gave changes before a migration no keys, and invented values for their NULLs |
| [debezium-snapshots-lacked-columns](debezium-snapshots-lacked-columns.md) | Debezium's snapshots lacked large columns, and jammed on generated ones |
| [declared-group-could-not-add-a-topic](declared-group-could-not-add-a-topic.md) | A group that was declared for one topic could not begin another |
| [describing-a-declared-group-expelled-its-members](describing-a-declared-group-expelled-its-members.md) | Describing a declared Kafka group expelled its members |
| [digits-of-a-locale-in-keys](digits-of-a-locale-in-keys.md) | A node with other digits made idempotent producers fail |
| [discarded-values-vouched-for-a-trim](discarded-values-vouched-for-a-trim.md) | Values that had been given up vouched for a trim |
| [doctor-missed-a-lost-checkpoint](doctor-missed-a-lost-checkpoint.md) | The doctor did not name a group that was stuck on a lost checkpoint |
| [doctor-missed-an-expired-group](doctor-missed-an-expired-group.md) | The doctor called an expired group merely behind |
| [doctor-missed-hung-disks](doctor-missed-hung-disks.md) | The doctor did not know of hung disks |
| [doctor-never-saw-wide-groups](doctor-never-saw-wide-groups.md) | `braid doctor` did not get to see 75 wide groups |
| [down-shard-starved-a-worker](down-shard-starved-a-worker.md) | A shard that was down starved an HTTP worker's other streams |
| [drain-overfilled-a-heap](drain-overfilled-a-heap.md) | A drain could give a node more partitions than its heap holds |
| [drain-reordered-a-producer](drain-reordered-a-producer.md) | A drain reordered a plain producer's records |
| [dropped-layout-hid-an-expiry](dropped-layout-hid-an-expiry.md) | A dropped layout hid a group's expired checkpoint |
| [dropped-name-stayed](dropped-name-stayed.md) | The name of a dropped feed or token stayed in the catalog |
| [dropped-source-left-half-a-copy-complete](dropped-source-left-half-a-copy-complete.md) | Dropping a source made half a copy "complete" |
| [each-shard-learnt-the-slow-uplink](each-shard-learnt-the-slow-uplink.md) | A burst on a slow uplink saved nothing for 13 s |
| [earlier-release-ran-on-an-upgraded-folder](earlier-release-ran-on-an-upgraded-folder.md) | 0.4.0 ran on an upgraded folder |
| [earliest-hid-kept-changes](earliest-hid-kept-changes.md) | After the retention was raised, `earliest` hid changes that were kept |
| [earliest-offset-moves-when-compaction-ends](earliest-offset-moves-when-compaction-ends.md) | The earliest offset moved past replaced records when a compaction ended |
| [earliest-overran-the-size](earliest-overran-the-size.md) | Starts at `earliest` let a node outgrow `retention.size` by 8 s of writes |
| [earliest-was-refused-long-after-retention](earliest-was-refused-long-after-retention.md) | Kafka's earliest was refused long after the removed changes' retention |
| [earliest-was-silent-about-size](earliest-was-silent-about-size.md) | A read from earliest did not say that a flood had removed its changes |
| [elections-on-long-links](elections-on-long-links.md) | On slow links, each candidate deposed the last |
| [emptied-shard-served-an-incomplete-copy](emptied-shard-served-an-incomplete-copy.md) | A shard that was recovered empty gave an incomplete copy without an error |
| [empty-founder-second-cluster](empty-founder-second-cluster.md) | A founder on an empty disk started a second cluster |
| [empty-lines-reserved-memory](empty-lines-reserved-memory.md) | A body of empty lines was charged as the most changes |
| [empty-node-never-joined](empty-node-never-joined.md) | An empty node that the catalog needed never joined |
| [empty-node-was-ready](empty-node-was-ready.md) | A node on a new disk was ready while it reached nobody |
| [empty-page-ignored-clock-shifts](empty-page-ignored-clock-shifts.md) | An empty page called a day too much complete |
| [empty-recovery-dropped-groups](empty-recovery-dropped-groups.md) | A recovery dropped groups, and their consumers skipped kept changes |
| [empty-start-passed-for-a-restore](empty-start-passed-for-a-restore.md) | A shard that began empty passed for a restore of the first shard |
| [ended-mergers-kept-their-credit](ended-mergers-kept-their-credit.md) | After some short reads, a node's later readers were slow until it restarted |
| [ending-compaction-lost-young-keys](ending-compaction-lost-young-keys.md) | Going from compact to delete removed every compacted key, however young |
| [epochs-fell-across-a-drop](epochs-fell-across-a-drop.md) | Epochs fell across a drop, once the group had had a minimum |
| [erase-stopped-the-mirror](erase-stopped-the-mirror.md) | `braid erase` stopped `PostgresMirror` for good |
| [erased-row-got-no-delete](erased-row-got-no-delete.md) | An erased row got no delete when its table was emptied |
| [erased-rows-were-read-again-for-ever](erased-rows-were-read-again-for-ever.md) | Large erased rows with a time in their key were read again for ever |
| [erased-value-stayed-in-a-draft](erased-value-stayed-in-a-draft.md) | An erased value stayed in the draft of a history file |
| [erasure-awaited-later-deletions](erasure-awaited-later-deletions.md) | An erasure waited for the deletion of segments that never had its value |
| [erasure-confirmed-a-key-that-never-was](erasure-confirmed-a-key-that-never-was.md) | "Erased" for a key that never existed, while the data stayed |
| [erasure-held-up-snapshots](erasure-held-up-snapshots.md) | Any erasure held a source's snapshots up, and a mistyped key copied the table |
| [erasure-missed-an-earlier-spelling](erasure-missed-an-earlier-spelling.md) | An erasure missed a row's values from before its key was widened |
| [erasure-removed-a-sources-live-row](erasure-removed-a-sources-live-row.md) | Erasing an anonymised customer removed her live row from a source's table |
| [erasure-starved-while-shards-moved](erasure-starved-while-shards-moved.md) | An erasure never ended while any shard moved every few seconds |
| [erasure-took-keys-of-a-lookalike-table](erasure-took-keys-of-a-lookalike-table.md) | An erasure took other keys of a table that only had a source's prefix |
| [event-times-fenced-a-producer](event-times-fenced-a-producer.md) | A Kafka producer that dates records by their events failed every batch for 15 minutes |
| [excluded-partitions-were-emptied](excluded-partitions-were-emptied.md) | Partitions that were excluded through a parent lost their rows |
| [expired-kafka-go-group-hangs-in-its-commit](expired-kafka-go-group-hangs-in-its-commit.md) | A kafka-go group with an expired offset hangs in its commit after a rebalance (open) |
| [expiry-alarm-returned-after-a-restart](expiry-alarm-returned-after-a-restart.md) | The alarm of a raised size limit returned after a restart |
| [failed-kafka-write-landed-late](failed-kafka-write-landed-late.md) | A failed or dead Kafka producer's write landed over a newer value |
| [failed-repair-counted-as-sound](failed-repair-counted-as-sound.md) | A repair whose sync failed counted as sound after a restart |
| [failover-fed-itself](failover-fed-itself.md) | A failover fed itself |
| [false-alarms-of-the-checker](false-alarms-of-the-checker.md) | The simulation's checker gave false alarms |
| [false-end-of-partition](false-end-of-partition.md) | A Kafka consumer was told that it was at a partition's end while older records waited |
| [fast-reader-held-to-a-slow-team](fast-reader-held-to-a-slow-team.md) | A fast reader that reached a slower team was held to its pace |
| [faults-of-the-clock-lag](faults-of-the-clock-lag.md) | A returning node's clock lag was lost, kept too long, missed, or counted needlessly |
| [fenced-worker-passed-a-loss](fenced-worker-passed-a-loss.md) | A fenced HTTP worker was not told that its page was lost |
| [fenced-workers-commit-succeeded](fenced-workers-commit-succeeded.md) | A fenced worker's commit succeeded, and saved nothing |
| [fetch-waited-for-its-own-answer](fetch-waited-for-its-own-answer.md) | A Kafka fetch was held 8 s for partitions that waited for its answer |
| [fetched-part-saved-twice](fetched-part-saved-twice.md) | A part that a leader had fetched from an intake was saved twice |
| [fillers-of-a-wide-topic](fillers-of-a-wide-topic.md) | One Kafka consumer that caught up on a wide topic ended its node |
| [final-error-was-answered-as-an-offset](final-error-was-answered-as-an-offset.md) | A final error in OffsetFetch was answered as offset 0, or as no offset |
| [first-changes-of-a-new-table-were-left-out](first-changes-of-a-new-table-were-left-out.md) | The first changes of a new table were left out |
| [first-changes-stalled-or-invented-a-null](first-changes-stalled-or-invented-a-null.md) | Reading a new table's first changes could stall a source, or invent a null |
| [first-commit-passed-expired-records](first-commit-passed-expired-records.md) | A new kafka-go group's first commit passed expired records |
| [first-commit-refused-after-a-whole-read](first-commit-refused-after-a-whole-read.md) | A new kafka-go group was stopped though it had read every record |
| [first-joiner-took-a-group](first-joiner-took-a-group.md) | Any reader could take a group that had no owner |
| [first-round-waited-for-a-cut](first-round-waited-for-a-cut.md) | An intake's first round waited for the end of a cut |
| [first-write-stuck-to-a-cut-off-node](first-write-stuck-to-a-cut-off-node.md) | A client's first write stuck to a node that was cut off |
| [five-voters-false-assurance](five-voters-false-assurance.md) | The preview of a recovery promised no loss where two of five voters survived |
| [flink-skipped-in-an-empty-partition](flink-skipped-in-an-empty-partition.md) | A resumed Flink job skipped the expired records of a partition that had been empty |
| [flood-evicted-a-small-table](flood-evicted-a-small-table.md) | Under a size limit, a long flood evicted a small table with many partitions |
| [flood-evicted-plain-producers](flood-evicted-plain-producers.md) | A flood of plain Kafka producers was evicted, and saved twice |
| [flood-jammed-the-links](flood-jammed-the-links.md) | A flood that fills the links between nodes stops all writes |
| [flood-kept-a-voter-absent](flood-kept-a-voter-absent.md) | A voter that returned in a flood stayed absent |
| [flood-kept-out-its-cure](flood-kept-out-its-cure.md) | A flood kept out a revocation, a lower retention, a seek and a drop |
| [flood-without-acks-lost-records](flood-without-acks-lost-records.md) | A flood of Kafka producers with acks=0 lost records when they exited |
| [floods-at-once-ended-a-node](floods-at-once-ended-a-node.md) | Several floods at once ended a small node |
| [flush-missed-a-failed-write](flush-missed-a-failed-write.md) | flush() succeeded although a write before it had failed |
| [follower-without-inodes-ran-out-of-memory](follower-without-inodes-ran-out-of-memory.md) | A follower that could not make a file kept every write in memory |
| [force-gives-up-a-stalled-survivor](force-gives-up-a-stalled-survivor.md) | `--force` without a preview gives up a survivor that stalls |
| [force-ignored-its-preview](force-ignored-its-preview.md) | `recover all --force` planned anew, and lost what its preview had promised to keep |
| [foreign-address-ended-clients](foreign-address-ended-clients.md) | Another cluster at a moved node's old address ended library clients |
| [forgotten-producers-retry-saved-twice](forgotten-producers-retry-saved-twice.md) | A forgotten Kafka producer's first batch was saved twice |
| [forming-group-skipped-healthy-partitions](forming-group-skipped-healthy-partitions.md) | A new Kafka group that rebalanced during an outage skipped what its healthy partitions got |
| [fresh-seeds-before-0.6.0](fresh-seeds-before-0.6.0.md) | What fresh seeds found before 0.6.0 |
| [frontend-token-left-its-node](frontend-token-left-its-node.md) | A Kafka consumer with a valid token got `TOPIC_AUTHORIZATION_FAILED` when a node was slow |
| [full-btrfs-node-could-not-start](full-btrfs-node-could-not-start.md) | A node whose btrfs was full did not start again |
| [full-disk-and-a-stop-stall-reads](full-disk-and-a-stop-stall-reads.md) | Reads stop with one disk full and another node down |
| [full-disk-filled-the-heap](full-disk-filled-the-heap.md) | Rows kept growing behind a disk that stayed full |
| [full-disk-was-never-freed](full-disk-was-never-freed.md) | Neither retention nor a drain freed a single full disk |
| [full-disks-stayed-full](full-disks-stayed-full.md) | Full disks stayed full, since freeing room needed room |
| [full-follower-filled-its-leaders-heap](full-follower-filled-its-leaders-heap.md) | One follower's full disk ran a sound leader out of memory |
| [full-node-failed-its-probe](full-node-failed-its-probe.md) | A node at its limit of connections failed its liveness probe |
| [full-proxies-beside-idle-nodes](full-proxies-beside-idle-nodes.md) | Proxies stayed full beside idle nodes |
| [garbage-ended-a-node](garbage-ended-a-node.md) | A node ran out of memory while its heap was garbage |
| [garbled-kafka-state](garbled-kafka-state.md) | A garbled record of a Kafka group was an internal error |
| [gate-leaked-on-slow-disks](gate-leaked-on-slow-disks.md) | On slow disks, the write gate let in more than came out |
| [given-start-lost-in-a-failover](given-start-lost-in-a-failover.md) | A failover forgot the start that a Go client was given |
| [given-up-nodes-outran-the-news](given-up-nodes-outran-the-news.md) | Given-up nodes acknowledged writes before they heard from the survivor |
| [given-up-nodes-served-during-takeover](given-up-nodes-served-during-takeover.md) | Nodes that a recovery had given up served while it was unfinished |
| [grant-epochs-came-twice](grant-epochs-came-twice.md) | After a restore, a stream was granted under an epoch that had been used before |
| [group-at-the-end-was-stopped-for-another](group-at-the-end-was-stopped-for-another.md) | A new kafka-go group at the end was stopped for another group's reading |
| [group-list-outgrows-a-frame](group-list-outgrows-a-frame.md) | Very many groups broke the list of groups, and the connection that asked for it |
| [group-missed-a-tombstone](group-missed-a-tombstone.md) | A group missed a tombstone of a compacted topic without an error |
| [group-skipped-in-an-emptied-partition](group-skipped-in-an-emptied-partition.md) | A Kafka group skipped records in a partition that retention had emptied |
| [group-started-behind-kept-records](group-started-behind-kept-records.md) | Under a limit of size, a new Kafka group was started behind kept records |
| [group-went-back-and-skipped](group-went-back-and-skipped.md) | A group whose record went back skipped changes, with no error |
| [group-went-to-a-mistyped-owner](group-went-to-a-mistyped-owner.md) | `braid group set` took a mistyped owner |
| [group-without-a-commit-skipped](group-without-a-commit-skipped.md) | A Kafka group without a commit skipped a new topic's first records, or expired ones |
| [groups-ended-nodes](groups-ended-nodes.md) | Groups within their limit ended nodes, and again at every restart |
| [groups-of-a-lost-feed-were-swept](groups-of-a-lost-feed-were-swept.md) | The groups of a feed that the catalog had lost were deleted, and then skipped |
| [groups-open-to-any-token](groups-open-to-any-token.md) | A token with no right on a feed could see, seize or take the name of a group |
| [grown-cluster-refused-three-founders](grown-cluster-refused-three-founders.md) | A grown cluster refused three founders |
| [grown-topics-snapshot-had-old-values](grown-topics-snapshot-had-old-values.md) | A snapshot of a pinned table that had grown had old values and deleted keys |
| [growth-taken-for-a-recovery](growth-taken-for-a-recovery.md) | A restart while one node grew to two recorded a forced recovery |
| [guarded-commit-hung-in-an-outage](guarded-commit-hung-in-an-outage.md) | A guarded consumer could not commit in an outage |
| [half-closed-read-was-cut](half-closed-read-was-cut.md) | A half-closed HTTP read was cut once its socket was full |
| [hand-off-hid-an-expiry](hand-off-hid-an-expiry.md) | A hand-off hid a stream's expiry from an HTTP worker |
| [handover-on-slow-disks-deposed-its-leader](handover-on-slow-disks-deposed-its-leader.md) | On slow disks, a handover left its shard without a leader for 12 s |
| [hang-up-ended-a-node](hang-up-ended-a-node.md) | An HTTP client that hung up during its token's check ended the node |
| [hasty-trim-expired-a-cursor](hasty-trim-expired-a-cursor.md) | A trim without its note expires a cursor that has missed nothing |
| [head-start-lost-with-the-leader](head-start-lost-with-the-leader.md) | A start at `earliest` expired at once if a leader changed |
| [healthy-before-zones-were-spread](healthy-before-zones-were-spread.md) | Status said healthy while shards still had two copies in one zone |
| [healthy-status-was-kept-for-ever](healthy-status-was-kept-for-ever.md) | No alert fired while hung disks or held shards stopped all writes |
| [healthy-with-one-copy](healthy-with-one-copy.md) | Status said healthy while shards had one copy |
| [held-hand-off-not-shown](held-hand-off-not-shown.md) | A hand-off that held an HTTP worker was shown nowhere |
| [hidden-names-by-number](hidden-names-by-number.md) | Any token could list the names of tables and feeds that it may not see |
| [history-paced-below-the-writes](history-paced-below-the-writes.md) | History was paced below the write rate, until a reader expired |
| [history-read-expands-a-window](history-read-expands-a-window.md) | One read of history ended a majority of the nodes |
| [http-refusal-came-late](http-refusal-came-late.md) | A 503 came after 12 to 15 s, where the manual says 10 |
| [http-worker-dropped-a-lost-page](http-worker-dropped-a-lost-page.md) | A group went on though its HTTP worker had been given a lost page |
| [http-worker-fenced-within-its-session](http-worker-fenced-within-its-session.md) | An HTTP worker was fenced within its session |
| [http-worker-starved-streams](http-worker-starved-streams.md) | An HTTP worker that was behind got one stream at a time |
| [hung-disk-filled-the-heap](hung-disk-filled-the-heap.md) | Rows kept growing behind a disk that stayed hung |
| [hung-history-files](hung-history-files.md) | A disk that hung only for history files was called healthy |
| [idle-cursor-expired-by-a-stale-note](idle-cursor-expired-by-a-stale-note.md) | An idle cursor expired because of another table's trim |
| [idle-founder-stopped-the-restore](idle-founder-stopped-the-restore.md) | A founder without replicas that missed an announcement stopped the others |
| [idle-kafka-partitions-were-polled](idle-kafka-partitions-were-polled.md) | An idle Kafka consumer polled each of its partitions |
| [idle-link-to-a-deaf-node](idle-link-to-a-deaf-node.md) | An idle link to a deaf node cost a second silence |
| [idle-time-counted-as-a-stall](idle-time-counted-as-a-stall.md) | A kept-alive connection's idle time counted as a stall |
| [idle-time-put-off-a-trim](idle-time-put-off-a-trim.md) | A kill after the first write in a long time kept it for the idle time too |
| [idle-topic-was-read](idle-topic-was-read.md) | A Kafka consumer of an idle topic caused reads |
| [image-made-a-group](image-made-a-group.md) | A page of another origin could make a group with an image tag |
| [intake-kept-trimmed-values](intake-kept-trimmed-values.md) | An intake's journal kept values that a size limit had trimmed |
| [intake-missed-its-own-round](intake-missed-its-own-round.md) | After a handover was called off, an intake missed its own last round |
| [interrupted-sweep-needed-a-repair](interrupted-sweep-needed-a-repair.md) | A source that was interrupted while it deleted leftovers needed a repair |
| [java-producer-failed-too-many-batches](java-producer-failed-too-many-batches.md) | After a forced recovery, a busy Java producer failed more batches than the manual says |
| [javascript-consumer-stalled-in-silence](javascript-consumer-stalled-in-silence.md) | Confluent's JavaScript consumer stood still in an expired partition, and was told nothing |
| [javascript-rounds-high-offsets](javascript-rounds-high-offsets.md) | JavaScript clients round offsets above 2^53 |
| [join-lost-its-group-halfway](join-lost-its-group-halfway.md) | An HTTP worker that named its start was told to name one |
| [journal-took-stray-files](journal-took-stray-files.md) | The journal destroyed an operator's files |
| [journal-took-what-retention-freed](journal-took-what-retention-freed.md) | On a small full disk, the journal took all that retention freed |
| [journal-without-room](journal-without-room.md) | While most journals had no room, the settings could not be changed (partly open) |
| [kafka-earliest-skips-kept-changes](kafka-earliest-skips-kept-changes.md) | Under a limit of size, Kafka's earliest passed over changes that were kept |
| [kafka-earliest-trusted-stamps-for-age](kafka-earliest-trusted-stamps-for-age.md) | Kafka's `earliest` passed young records that had low stamps |
| [kafka-flood-delays-others](kafka-flood-delays-others.md) | A Kafka flood delayed other Kafka producers |
| [kafka-go-skips-without-a-group](kafka-go-skips-without-a-group.md) | kafka-go without a group skips expired records (open) |
| [kafka-group-expired-at-a-lag-of-zero](kafka-group-expired-at-a-lag-of-zero.md) | A Kafka group expired while its lag was 0 |
| [kafka-group-open-to-its-owners-tokens](kafka-group-open-to-its-owners-tokens.md) | A Kafka group was open to tokens without a right on its topics |
| [kafka-group-stands-still-after-suspension](kafka-group-stands-still-after-suspension.md) | A librdkafka group that subscribed during an outage stands still afterwards |
| [kafka-group-unaware-of-a-restore](kafka-group-unaware-of-a-restore.md) | A Kafka consumer that joined its group anew after a restore was not told |
| [kafka-groups-notice-was-used-up](kafka-groups-notice-was-used-up.md) | A Kafka group's notice of a loss was used up, or never given |
| [kafka-producers-filled-the-heap](kafka-producers-filled-the-heap.md) | Short-lived idempotent Kafka producers ended a small node |
| [kafka-read-a-value-just-erased](kafka-read-a-value-just-erased.md) | For half a second after an erasure, new Kafka consumers got the value |
| [kafka-reads-counted-for-no-token](kafka-reads-counted-for-no-token.md) | Kafka reads counted against no token |
| [kafka-reply-too-long-to-encode](kafka-reply-too-long-to-encode.md) | A Kafka reply that repeated a long text could not be encoded |
| [kafka-tools-refused-to-admins](kafka-tools-refused-to-admins.md) | Kafka's tools could not show or manage another owner's group, whatever the token |
| [kafkajs-keyed-retry](kafkajs-keyed-retry.md) | Idempotent kafkajs producers saved records with keys twice, and both sends succeeded |
| [kafkajs-keyless-retry](kafkajs-keyless-retry.md) | Idempotent kafkajs producers repeated records without a key, and then failed for good |
| [kafkajs-never-got-in-step](kafkajs-never-got-in-step.md) | One refused record made an idempotent kafkajs producer fail for good |
| [kept-record-changed-its-offset](kept-record-changed-its-offset.md) | A record that a recovery kept got a higher offset than its acknowledgement named (fixed in part) |
| [kept-values-expired](kept-values-expired.md) | Values expired in spite of --keep latest, and the snapshot was called complete |
| [kept-write-changed-its-number](kept-write-changed-its-number.md) | A write that a recovery kept had another sequence number, and its writer was not told |
| [keyless-record-changed-partition](keyless-record-changed-partition.md) | A Kafka record without a key was read in another partition than its producer chose |
| [keyless-records-waited-for-an-intake](keyless-records-waited-for-an-intake.md) | Records without a key waited for another producer's intake |
| [lag-behind-many-moves](lag-behind-many-moves.md) | Counting an old group's lag exhausted the heap |
| [lag-of-a-prefix-feed-caused-elections](lag-of-a-prefix-feed-caused-elections.md) | `group show` on a feed of many prefixes and streams caused elections |
| [lag-of-new-streams](lag-of-new-streams.md) | The metrics and the doctor left out a stopped group's lag in new streams |
| [lagging-leader-trimmed-without-a-note](lagging-leader-trimmed-without-a-note.md) | A leader that had not heard of a move trimmed without a note |
| [lapsed-lease-called-available](lapsed-lease-called-available.md) | A secured cluster that refused every client was called available, and its nodes were ready |
| [large-bodies-admitted-together](large-bodies-admitted-together.md) | Eight valid write bodies at once ended a small node |
| [large-change-got-no-dead-letter](large-change-got-no-dead-letter.md) | `group skip --dead-letters` failed for a value over 1 MiB |
| [large-dead-letter-failed-for-a-long-name](large-dead-letter-failed-for-a-long-name.md) | A large dead letter failed if its table had a long name |
| [large-latest-values-ended-nodes](large-latest-values-ended-nodes.md) | Compacting large values ended one node after another |
| [large-produce-request-was-hung-up-on](large-produce-request-was-hung-up-on.md) | A default sarama producer failed a third of a flood |
| [large-rows-were-copied-too-often](large-rows-were-copied-too-often.md) | Copies of large values filled the smallest heap |
| [large-value-stopped-a-producer](large-value-stopped-a-producer.md) | One value over the limit stopped a Java producer for two minutes |
| [large-values-can-still-fill-the-smallest-heap](large-values-can-still-fill-the-smallest-heap.md) | Large values can still fill the smallest heap (open) |
| [large-write-starved](large-write-starved.md) | Over a slow uplink the library sent a large write again and again |
| [largest-write-was-closed-as-stalled](largest-write-was-closed-as-stalled.md) | A large HTTP write was hung up on as stalled |
| [last-file-ignored-at-an-upgrade](last-file-ignored-at-an-upgrade.md) | An upgraded cluster ignored the retention in its last node's file |
| [last-seeds](last-seeds.md) | Three seeds of the last campaign |
| [late-copy-lacked-rows](late-copy-lacked-rows.md) | A Debezium copy that began after the retention lacked most rows |
| [late-copy-missed-a-refusal](late-copy-missed-a-refusal.md) | A late Debezium copy ran on at a table that it cannot follow |
| [late-group-request](late-group-request.md) | A late copy of a drop, a seek or a commit undid what was done to a group since |
| [late-http-order](late-http-order.md) | A late HTTP request dropped a feed that had been made anew |
| [late-order-undoes-later](late-order-undoes-later.md) | A late copy of an operator's request undid a later one |
| [late-refusal-hit-another-offset](late-refusal-hit-another-offset.md) | A late refusal of one Kafka offset was given to another |
| [late-retry-lacks-sequence-numbers](late-retry-lacks-sequence-numbers.md) | A wide HTTP write's late retry gets a null `sequence` |
| [latecomers-to-a-restore](latecomers-to-a-restore.md) | Latecomers to a restore |
| [later-catalog-discarded](later-catalog-discarded.md) | A catalog that went on after its recovery was discarded, and a table with it |
| [lean-credit-had-no-sum](lean-credit-had-no-sum.md) | Slow readers of many streams exhausted a heap |
| [leap-expired-starts-by-time](leap-expired-starts-by-time.md) | After a leap of all clocks, starts by time failed for as long as the leap |
| [left-out-revocation-discarded](left-out-revocation-discarded.md) | A left-out catalog was discarded with a revocation and a longer retention |
| [left-out-setting-lost-after-two-recoveries](left-out-setting-lost-after-two-recoveries.md) | After two recoveries, a left-out catalog was discarded with a setting that only it had |
| [library-retry-lost-its-receipt](library-retry-lost-its-receipt.md) | A library writer was forgotten after some hundreds of large writers |
| [librdkafka-could-not-parse-a-fetch](librdkafka-could-not-parse-a-fetch.md) | In an outage librdkafka could not parse the answer to a fetch |
| [librdkafka-reported-no-offset](librdkafka-reported-no-offset.md) | librdkafka reported a saved batch of a pinned table without its offset |
| [lifted-size-limit-still-removed-keys](lifted-size-limit-still-removed-keys.md) | A size limit that an operator had lifted still removed compacted records |
| [light-writer-stopped-a-busy-table](light-writer-stopped-a-busy-table.md) | On slow disks, a light writer stopped a busy table |
| [live-consumer-waited-for-a-backfill](live-consumer-waited-for-a-backfill.md) | A live Kafka consumer waited 20 s behind another team's backfill |
| [long-lists-ended-a-node](long-lists-ended-a-node.md) | Thirty HTTP requests with long lists ended a node |
| [long-transactions-held-a-source-up](long-transactions-held-a-source-up.md) | Long transactions anywhere in the server kept a source from starting and from copying |
| [lossy-node-called-only-down](lossy-node-called-only-down.md) | The doctor called a lossy node down, and not slow |
| [lost-arrival-released-a-hand-off](lost-arrival-released-a-hand-off.md) | A giver's arrival in a lost history released a hand-off |
| [lost-cursor-resumed-after-many-terms](lost-cursor-resumed-after-many-terms.md) | A cursor that had seen lost changes resumed, once its shard had had 256 more terms and a trim |
| [lost-drop-changed-a-start](lost-drop-changed-a-start.md) | A lost drop made a group with its own cursors repeat or skip changes |
| [lost-drop-stalled-a-feed](lost-drop-stalled-a-feed.md) | A feed whose drop a recovered catalog had lost could never be read |
| [lost-group-was-called-new](lost-group-was-called-new.md) | The workers of a group that a restore had lost were told that it "is new" |
| [lost-inherited-values-passed-for-a-beginning](lost-inherited-values-passed-for-a-beginning.md) | A compacted topic was served without its lost records |
| [lost-mark-hid-a-lost-end](lost-mark-hid-a-lost-end.md) | On an only copy, losing the mark hid the loss of the journal's end |
| [lost-move-stalled-streams](lost-move-stalled-streams.md) | Streams stalled for good after a recovered catalog had lost a move |
| [lost-own-cursor-had-no-remedy](lost-own-cursor-had-no-remedy.md) | The tools gave only wrong remedies for a lost own cursor |
| [lost-raise-of-the-retention](lost-raise-of-the-retention.md) | A restore or a recovery of the catalog undid a raise of the retention, and history was trimmed |
| [lost-retention-confirmed-unseen](lost-retention-confirmed-unseen.md) | After a restore, confirming the retention trimmed a table whose own was lost |
| [lost-revocation-of-the-first-token](lost-revocation-of-the-first-token.md) | A lost revocation of the first token went unnoticed |
| [lost-stream-not-found](lost-stream-not-found.md) | A stream that a recovered catalog had lost got NOT_FOUND |
| [lost-stream-was-not-found](lost-stream-was-not-found.md) | A worker that had processed lost changes ended with `NOT_FOUND` |
| [lost-table-on-running-nodes](lost-table-on-running-nodes.md) | A lost table's changes lay on nodes that never stopped |
| [lost-table-trimmed-unasked](lost-table-trimmed-unasked.md) | A recovery of the catalog lost a table, nothing named it, and retention deleted its changes |
| [lost-tables-offsets-came-again](lost-tables-offsets-came-again.md) | A table that was made again after a recovery took the lost one's Kafka offsets |
| [made-up-cursor-raises-rolled-back](made-up-cursor-raises-rolled-back.md) | Any reader could raise `ROLLED_BACK` |
| [manuals-programs-died-at-a-503](manuals-programs-died-at-a-503.md) | The manual's HTTP programs ended at a retryable refusal |
| [many-prefixes-stall-the-loop](many-prefixes-stall-the-loop.md) | One reader of a feed with many prefixes caused dozens of elections |
| [many-requests-for-a-wide-group](many-requests-for-a-wide-group.md) | Many requests for a group of many streams ended the node |
| [mergers-credit-has-no-sum](mergers-credit-has-no-sum.md) | The credit of hundreds of mergers ended nodes |
| [mergers-hold-an-entry-of-each-shard](mergers-hold-an-entry-of-each-shard.md) | Teams that caught up on large values ended nodes |
| [message-for-another-node](message-for-another-node.md) | A node took in messages that were meant for another at its address |
| [migration-not-noticed](migration-not-noticed.md) | The Debezium recipe's copy was wrong after a change of precision or of an enum |
| [mirror-copied-all-again](mirror-copied-all-again.md) | With checkpoints off, a MirrorMaker whose progress had expired copied everything again |
| [mirror-deleted-inherited-rows](mirror-deleted-inherited-rows.md) | The mirror deleted the rows of a table that inherits |
| [mirror-dies-on-a-key-in-two-partitions](mirror-dies-on-a-key-in-two-partitions.md) | MirrorMaker dies on a key that lies in two partitions |
| [mirror-ended-during-a-first-copy](mirror-ended-during-a-first-copy.md) | The mirror ended while a table's first copy ran |
| [mirror-lost-rows-with-equal-keys](mirror-lost-rows-with-equal-keys.md) | `PostgresMirror` lost rows whose keys were equal only in SQL |
| [mirror-saved-its-token](mirror-saved-its-token.md) | A MirrorMaker saved its token in clear |
| [mirror-scanned-its-tables](mirror-scanned-its-tables.md) | `PostgresMirror` read its whole table for each change |
| [mirror-stalled-with-only-warnings](mirror-stalled-with-only-warnings.md) | MirrorMaker stalled and said that it was running |
| [mirror-stored-other-values](mirror-stored-other-values.md) | `PostgresMirror` stored other values than the database had |
| [mirrors-source-lost-its-first-batch](mirrors-source-lost-its-first-batch.md) | A mirror's test waited for records that its source had never saved |
| [missing-locale](missing-locale.md) | One missing locale mangled arguments |
| [move-decided-twice](move-decided-twice.md) | A move was decided twice, and a group skipped changes |
| [move-outlived-its-fence](move-outlived-its-fence.md) | A move was committed although a forced recovery had lost its fence |
| [move-rested-at-four-voters](move-rested-at-four-voters.md) | A move rested at four voters, and survived neither a zone's loss nor a death and a restart |
| [moved-file-in-a-backup](moved-file-in-a-backup.md) | A backup that had the file `moved` in it was restored unnoticed |
| [moved-to-a-node-awaiting-consent](moved-to-a-node-awaiting-consent.md) | Shards were moved to a node that had stopped for consent |
| [moves-were-not-watched](moves-were-not-watched.md) | A drain or a rebuild waited for ever for one bad link or one hung disk |
| [narrow-link-held-a-writer](narrow-link-held-a-writer.md) | Writers and readers waited 5 s when a leader's link was narrowed |
| [needless-conflict-after-second-recovery](needless-conflict-after-second-recovery.md) | After a second recovery of the catalog in a day, a returning node stops needlessly |
| [needless-errors-after-a-recovery](needless-errors-after-a-recovery.md) | After a forced recovery, clients that had lost nothing got final errors |
| [needless-notice-in-a-charged-run](needless-notice-in-a-charged-run.md) | A reader from the earliest was told of a trim, and lacked nothing |
| [needless-outages-left](needless-outages-left.md) | Six small bugs that were reproduced and listed (open) |
| [neighbour-lifted-a-refusal](neighbour-lifted-a-refusal.md) | Another consumer on the host lifted the refusal of a Kafka offset beyond the end |
| [neighbour-replaced-a-refusal](neighbour-replaced-a-refusal.md) | A neighbour's wrong offset replaced the refusal of a seek beyond the end |
| [new-copy-kept-a-dropped-tables-rows](new-copy-kept-a-dropped-tables-rows.md) | A new Debezium copy kept the rows of a dropped table |
| [new-copy-of-a-renamed-table-lacked-rows](new-copy-of-a-renamed-table-lacked-rows.md) | A new Debezium copy of a quiet, renamed table lacked its rows |
| [new-epoch-saved-twice](new-epoch-saved-twice.md) | An idempotent Kafka producer's records were saved twice after a pause |
| [new-group-waited-for-a-strange-shard](new-group-waited-for-a-strange-shard.md) | A new group that starts after a stamp needed every shard of its feed |
| [new-member-skipped-a-new-topic](new-member-skipped-a-new-topic.md) | A Kafka group skipped a new topic's first records, if a new member was given it first |
| [new-partition-ended-snapshots](new-partition-ended-snapshots.md) | Beside a suspended partition, a new one ended all snapshots of the table |
| [new-process-was-forgotten](new-process-was-forgotten.md) | A node's new process counted before any peer had saved that it replaces the old one |
| [new-replica-replayed-expired-values](new-replica-replayed-expired-values.md) | A new replica of a quiet shard got erased values back, and began their retention anew |
| [new-shard-held-after-old-disks](new-shard-held-after-old-disks.md) | A move's new shard was held as restored, after old disks in turn (open, not fully traced) |
| [new-table-had-a-lost-ones-changes](new-table-had-a-lost-ones-changes.md) | After a restore from folders of two moments, a new table served a lost one's changes |
| [new-table-with-a-lost-tables-changes](new-table-with-a-lost-tables-changes.md) | A new table had the changes of one that a recovered catalog had lost |
| [new-type-was-taken-for-text](new-type-was-taken-for-text.md) | With a synchronous standby, a new type's values came as text |
| [new-write-failed-after-a-recovery](new-write-failed-after-a-recovery.md) | After a forced recovery, a new client's plain writes failed for good |
| [newer-changes-before-the-error](newer-changes-before-the-error.md) | A reader of lost changes got newer ones before `CURSOR_UNSAFE` |
| [newer-folder-among-backups](newer-folder-among-backups.md) | A newer folder that was named with a restore's backups brought back what the restore gave up |
| [newer-folder-kept-a-lost-catalog](newer-folder-kept-a-lost-catalog.md) | A node that missed a restore kept facts of the lost catalog |
| [newer-folder-spliced-its-log](newer-folder-spliced-its-log.md) | A newer folder under a restore's name spliced its log into the present one |
| [newer-kafka-records-before-the-error](newer-kafka-records-before-the-error.md) | After a loss, a Kafka consumer got newer records before its error |
| [no-lag-within-a-snapshot](no-lag-within-a-snapshot.md) | A prefix feed's group showed no lag within its snapshot |
| [node-that-refused-all-was-healthy](node-that-refused-all-was-healthy.md) | Nothing told of a node that refused all its clients |
| [number-check-outlasted-its-request](number-check-outlasted-its-request.md) | The check of a writer's number outlasted its request |
| [odd-checkpoint-stopped-nodes](odd-checkpoint-stopped-nodes.md) | One odd checkpoint ended or hung each node that read it |
| [offset-of-a-dropped-feed](offset-of-a-dropped-feed.md) | A Kafka offset of a dropped feed was accepted in the next feed of that name |
| [offsets-again-after-going-back](offsets-again-after-going-back.md) | Kafka offsets named new records after going back a release |
| [old-address-kept-alive](old-address-kept-alive.md) | Nodes kept a moved node's old address alive between them |
| [old-authority-kept-its-links](old-authority-kept-its-links.md) | A host of a replaced authority stayed a node |
| [old-disk-stopped-a-recovered-cluster](old-disk-stopped-a-recovered-cluster.md) | After a power cut, one old disk kept a recovered cluster down for good |
| [old-folder-ignored-its-callers](old-folder-ignored-its-callers.md) | A node on an old folder ignored the only nodes that could tell it the news |
| [old-layouts-stall-the-loop](old-layouts-stall-the-loop.md) | After hundreds of moves, opening a feed of many streams stalled every node |
| [old-offset-beyond-the-end](old-offset-beyond-the-end.md) | An offset that 0.3.0 stored beyond the end skipped records once the topic had grown |
| [old-offsets-filled-a-group](old-offsets-filled-a-group.md) | The offsets of dropped feeds filled a Kafka group |
| [old-postgresql-left-tables-silent](old-postgresql-left-tables-silent.md) | On older minor versions of PostgreSQL, most tables of a busy database stayed silent |
| [old-process-second-majority](old-process-second-majority.md) | The old process of a moved node formed a second majority |
| [old-sarama-never-committed](old-sarama-never-committed.md) | A default group of sarama 1.22 never committed |
| [old-survivor-erases-upgraded-cluster](old-survivor-erases-upgraded-cluster.md) | Across an upgrade, a recovery of 0.4.0 made nodes delete writes |
| [old-watermark-in-an-outage](old-watermark-in-an-outage.md) | A Kafka consumer that is behind got an old end in an outage |
| [one-clock-misdated-every-later-change](one-clock-misdated-every-later-change.md) | One clock that was ahead for two seconds misdated every later change |
| [one-feed-filled-the-catalog](one-feed-filled-the-catalog.md) | One feed took the catalog's reserve |
| [one-name-for-backups-of-two-histories](one-name-for-backups-of-two-histories.md) | A new name joined backups of two histories |
| [one-name-for-two-restores](one-name-for-two-restores.md) | Two restores under one name were one history |
| [one-narrow-link-held-writes](one-narrow-link-held-writes.md) | Writes waited for one narrow link between two nodes |
| [one-reader-too-many-failed-the-writer](one-reader-too-many-failed-the-writer.md) | One subscription too many failed a client's writes and other readers |
| [one-topic-stopped-a-mirror](one-topic-stopped-a-mirror.md) | One topic stopped a whole MirrorMaker |
| [only-checkpoint-took-its-shard](only-checkpoint-took-its-shard.md) | Damage to one checkpoint cost a single node a whole shard |
| [only-copy-moved-for-balance](only-copy-moved-for-balance.md) | After a forced recovery, a shard's only copy was moved where it should have got a second |
| [only-voter-never-trimmed](only-voter-never-trimmed.md) | A shard with one voter was never trimmed, and with damage it never grew |
| [open-files-did-not-mend-each-other](open-files-did-not-mend-each-other.md) | Replicas that were damaged in different places of the open file did not mend each other |
| [openapi-required-stream](openapi-required-stream.md) | The OpenAPI file required a field that the default read leaves out |
| [other-setting-ended-a-pause-of-trims](other-setting-ended-a-pause-of-trims.md) | Setting the time before replacement deleted history |
| [other-setting-lifted-the-doubt](other-setting-lifted-the-doubt.md) | After a restore, a change of another setting confirmed the backup's retention |
| [other-settings-gave-up-changes](other-settings-gave-up-changes.md) | Changing a source's settings gave up the changes in between |
| [overshoot-hid-rightly-dated-changes](overshoot-hid-rightly-dated-changes.md) | After the clocks were corrected too far, a start by time skipped rightly dated changes |
| [own-cursors-skipped-new-streams](own-cursors-skipped-new-streams.md) | After a resize and a drop of its group, a copy with its own cursors skipped changes |
| [page-for-each-hand-off](page-for-each-hand-off.md) | After a resize of a wide feed, an HTTP worker waited for seconds |
| [page-hid-a-streams-error](page-hid-a-streams-error.md) | An HTTP worker's pages hid one stream's final error |
| [page-reader-loses-ground](page-reader-loses-ground.md) | A reader of HTTP pages lost ground until it expired |
| [pages-wait-in-an-outage-after-resizes](pages-wait-in-an-outage-after-resizes.md) | In an outage, an HTTP worker's full pages wait if its backlog spans resizes |
| [past-restore-tied-kafka-reads-to-all-shards](past-restore-tied-kafka-reads-to-all-shards.md) | After any past restore, one dead shard stopped Kafka reads of healthy partitions |
| [pattern-ended-nodes](pattern-ended-nodes.md) | A Kafka consumer's pattern ended every node |
| [pause-closed-a-link-in-use](pause-closed-a-link-in-use.md) | After a pause of over 20 s, a stream could stand still for good |
| [pause-dropped-writes-without-acks](pause-dropped-writes-without-acks.md) | A node that stood still for 2 s dropped what producers with acks=0 had sent meanwhile |
| [paused-added-node-never-rejoins](paused-added-node-never-rejoins.md) | An added node that was paused through a restore did not join again |
| [paused-connect-worker-undid-changes](paused-connect-worker-undid-changes.md) | A worker of Kafka Connect that was paused put old events behind newer ones |
| [paused-node-stalls-kafka-clients](paused-node-stalls-kafka-clients.md) | A paused node stalls its Kafka clients |
| [paused-only-voter-committed](paused-only-voter-committed.md) | A paused only voter acknowledged writes after it was given up |
| [peek-skipped-a-new-stream](peek-skipped-a-new-stream.md) | tail --group left out the first changes of a new stream |
| [plain-producer-stalled-beside-a-dead-shard](plain-producer-stalled-beside-a-dead-shard.md) | One record for a shard without a majority held up all of a plain producer's answers |
| [polls-used-up-full-disks](polls-used-up-full-disks.md) | On full disks, polls stopped all reads |
| [port-probe-met-itself](port-probe-met-itself.md) | A free port was "in use" by its own probe |
| [postgres-copy-stalled-or-died](postgres-copy-stalled-or-died.md) | The example PostgresCopy stalled behind a paused worker, and died of a long key |
| [power-cut-hid-damage](power-cut-hid-damage.md) | After a power cut, recent damage passed for a torn write (partly open) |
| [prefix-group-stuck-at-a-hand-off](prefix-group-stuck-at-a-hand-off.md) | A group on a prefix feed hung at a hand-off |
| [prefix-lag-too-high](prefix-lag-too-high.md) | A prefix feed's lag counted other keys |
| [preview-took-damaged-disks-for-witnesses](preview-took-damaged-disks-for-witnesses.md) | A recovery's preview took two damaged disks for witnesses |
| [preview-vouched-for-ended-era](preview-vouched-for-ended-era.md) | A preview ruled out a loss by two logs that had been left out |
| [preview-vouched-for-uncopied-values](preview-vouched-for-uncopied-values.md) | A recovery lost latest values from before the time that its preview vouched for |
| [previews-hid-other-teams-groups](previews-hid-other-teams-groups.md) | Previews said that no group was hurt when other teams' were |
| [producer-not-told-in-a-new-partition](producer-not-told-in-a-new-partition.md) | A Kafka producer was not told of its loss in a partition that it had not used |
| [producer-without-acks-loses-records](producer-without-acks-loses-records.md) | A Kafka producer with acks=0 loses records though no node fails |
| [progress-overtook-in-an-older-feed](progress-overtook-in-an-older-feed.md) | Progress records still overtook their changes in a feed of 0.7.0 |
| [progress-overtook-its-changes](progress-overtook-its-changes.md) | A progress record came before the rows and changes that it vouched for |
| [put-ignored-its-timeout](put-ignored-its-timeout.md) | put and delete gave up after 15 s, whatever --timeout said |
| [put-saved-past-a-bad-line](put-saved-past-a-bad-line.md) | `put` saved a pinned table's file in part, and never timed out on an open pipe |
| [quiet-producer-not-told](quiet-producer-not-told.md) | A Kafka producer that was quiet for 15 minutes was not told of a loss, and its late retry was saved twice |
| [quiet-snapshot-expired-after-a-move](quiet-snapshot-expired-after-a-move.md) | After a move, a snapshot's cursor expired though its table had not changed |
| [quiet-writer-not-told](quiet-writer-not-told.md) | A Java writer that was quiet on a shard was not told of its lost writes |
| [raft-bug-swallowed-by-a-request](raft-bug-swallowed-by-a-request.md) | A bug in Raft under a request let the node go on |
| [raised-files-came-too-late](raised-files-came-too-late.md) | Every file asked for a longer retention, and the first nodes to start trimmed by the old one |
| [raw-clock-ended-files-and-counted](raw-clock-ended-files-and-counted.md) | One wrong clock flooded history, and falsified a preview, a rebalance and lag |
| [readers-copy-the-feed](readers-copy-the-feed.md) | Idle HTTP readers of an often reshaped feed ended the node |
| [readers-kept-their-own-layouts](readers-kept-their-own-layouts.md) | Readers that opened between moves ended a node |
| [readers-of-a-flood-expired](readers-of-a-flood-expired.md) | Readers of a flood fell behind until they expired |
| [readers-of-large-values-ended-nodes](readers-of-large-values-ended-nodes.md) | Readers of large values ended nodes |
| [reads-walked-idle-partitions](reads-walked-idle-partitions.md) | Reads and counts walked through the idle partitions of other streams |
| [rebuild-outlasted-the-retention](rebuild-outlasted-the-retention.md) | Under heavy writes, a rebuild took longer than the retention |
| [rebuild-stayed-with-a-full-node](rebuild-stayed-with-a-full-node.md) | A rebuild stayed with a successor that it had filled |
| [receipts-and-rows-ended-nodes](receipts-and-rows-ended-nodes.md) | Short-lived writers of tiny changes ended all nodes |
| [recipe-broke-the-sources-updates](recipe-broke-the-sources-updates.md) | The Debezium recipe made the source's own updates fail |
| [recipe-broke-updates-with-generated-columns](recipe-broke-updates-with-generated-columns.md) | The Debezium recipe made updates fail in tables with generated columns |
| [recovered-catalog-deleted-sound-replicas](recovered-catalog-deleted-sound-replicas.md) | After a recovery of the catalog from an old copy, nodes deleted sound replicas |
| [recovered-catalog-hid-kept-values](recovered-catalog-hid-kept-values.md) | After a recovery of the catalog, a table that "keeps changes" kept its values for ever |
| [recovery-deleted-the-last-sound-files](recovery-deleted-the-last-sound-files.md) | After a forced recovery, returning nodes deleted the last sound copies of a file |
| [recovery-heard-of-while-stopping](recovery-heard-of-while-stopping.md) | A node stopped before it had compared all its shards |
| [recovery-hid-an-expiry](recovery-hid-an-expiry.md) | A recovery made a coordinator forget an expiry (CD19) |
| [recovery-revived-a-dropped-name](recovery-revived-a-dropped-name.md) | A recovery revived a dropped name's marks |
| [recut-batch-with-a-hole](recut-batch-with-a-hole.md) | A record was saved twice after the end of its batch had failed first |
| [recut-batches](recut-batches.md) | Idempotent producers' records were saved twice, called saved, or refused for ever |
| [refusal-lost-before-a-new-epoch](refusal-lost-before-a-new-epoch.md) | A librdkafka producer was told of a restore in only some of the partitions that had lost its records |
| [refusal-passed-for-silence](refusal-passed-for-silence.md) | A forced recovery overruled nodes that refused the operator |
| [refusal-without-acks-took-later-writes](refusal-without-acks-took-later-writes.md) | With acks=0, one refused record took all writes behind it |
| [refused-commit-was-stored](refused-commit-was-stored.md) | A refused Kafka commit sent its group back to offset 0 |
| [refused-handshake-said-nothing](refused-handshake-said-nothing.md) | kafka-python could not log in, and nothing said why |
| [refused-write-saved-later](refused-write-saved-later.md) | A write that a node had refused was saved later, over newer ones |
| [regclass-kept-an-old-name](regclass-kept-an-old-name.md) | A `regclass` value kept the old name of a renamed table |
| [registers-shared-one-room](registers-shared-one-room.md) | Groups took the room of producers and of the cluster |
| [rehearsal-captured-an-empty-founder](rehearsal-captured-an-empty-founder.md) | A rehearsed restore captured an empty live founder |
| [rehearsal-took-the-live-slot](rehearsal-took-the-live-slot.md) | A rehearsed restore took the live source's slot |
| [rehearsal-wrote-to-the-live-cluster](rehearsal-wrote-to-the-live-cluster.md) | Writes to a rehearsed restore were saved in the live cluster |
| [rejoined-group-read-on-before-its-error](rejoined-group-read-on-before-its-error.md) | A Kafka consumer that restarted in an outage got newer records before its error |
| [rejoining-replica-elected-an-old-disk](rejoining-replica-elected-an-old-disk.md) | A replica that joined again elected an old disk, and committed entries were lost |
| [remade-topic-failed-its-clients](remade-topic-failed-its-clients.md) | A topic that was deleted, or made again, failed its running clients |
| [removal-ended-only-eight-certificates](removal-ended-only-eight-certificates.md) | Removing a node ended only its last eight certificates |
| [removal-kept-quiet-about-its-effects](removal-kept-quiet-about-its-effects.md) | `node remove` did not say all that it had done |
| [removal-of-an-unsalvaged-node](removal-of-an-unsalvaged-node.md) | `node remove` said to delete the only copy of acknowledged writes |
| [removal-passed-over-lost-files](removal-passed-over-lost-files.md) | In a small cluster, `node remove` passed over a node's lost files |
| [removed-host-kept-its-power](removed-host-kept-its-power.md) | A removed node's certificate kept a node's powers |
| [renewed-certificate-blocked-a-start](renewed-certificate-blocked-a-start.md) | One renewed certificate kept a whole cluster from starting |
| [repair-kept-a-dropped-partition](repair-kept-a-dropped-partition.md) | An add or a repair kept the rows of a dropped partition |
| [repair-never-ended-after-an-empty-start](repair-never-ended-after-an-empty-start.md) | A repair never ended after a shard had started empty |
| [repeat-stopped-a-node](repeat-stopped-a-node.md) | A given-up node stopped with nothing to salvage |
| [repeated-keys-stalled-the-kafka-port](repeated-keys-stalled-the-kafka-port.md) | One request with a repeated name held up all Kafka clients of a node for minutes |
| [repeated-name-in-a-value](repeated-name-in-a-value.md) | A JSON value in which a name repeated was refused |
| [repeated-put-skipped-salvaged-changes](repeated-put-skipped-salvaged-changes.md) | A repeated `put --outdated skip` dropped salvaged changes |
| [replaced-value-outlived-retention](replaced-value-outlived-retention.md) | A replaced value stayed on the disks long after its retention |
| [replay-skipped-a-sources-changes](replay-skipped-a-sources-changes.md) | A reconnect skipped changes of a transaction that was sent again |
| [replica-without-history](replica-without-history.md) | A replica without its history counted as a sound copy |
| [resend-dropped-after-a-move](resend-dropped-after-a-move.md) | A resend was dropped if the shard that lost it had moved |
| [reset-to-latest-skipped](reset-to-latest-skipped.md) | A Kafka group that kafkajs had reset to the latest skipped later records |
| [resize-blocked-a-full-group](resize-blocked-a-full-group.md) | A resize took a group beyond its size, and blocked it |
| [resize-ended-workers](resize-ended-workers.md) | A resize ended workers whose groups had no room |
| [resize-left-streams-uneven](resize-left-streams-uneven.md) | Repeated resizes left streams uneven |
| [resize-stalled-a-group-from-a-snapshot](resize-stalled-a-group-from-a-snapshot.md) | A resize stalled a group that had once begun at a snapshot |
| [resize-stopped-groups](resize-stopped-groups.md) | After a resize, groups that found no room stood still |
| [restart-backdated-changes](restart-backdated-changes.md) | After a restart, changes were dated before the outage |
| [restart-beside-bad-link](restart-beside-bad-link.md) | One bad link and one restart stopped shards |
| [restart-beside-full-disk](restart-beside-full-disk.md) | With one full disk, an approved restart left shards without a leader |
| [restart-deleted-writes-after-a-recovery](restart-deleted-writes-after-a-recovery.md) | A restart made given-up nodes delete the writes that they had taken after a recovery |
| [restart-forgot-damage](restart-forgot-damage.md) | A restart forgot known damage |
| [restart-soon-after-a-death](restart-soon-after-a-death.md) | A restart just after another node's death stops their shards (open for a crash) |
| [rested-consumer-ended-its-node](rested-consumer-ended-its-node.md) | A Kafka consumer of a wide topic that had rested ended its node |
| [restore-after-a-recovery-told-nobody](restore-after-a-recovery-told-nobody.md) | After a recovery and then a restore, `--restored` told neither HTTP writers nor Kafka consumers |
| [restore-beyond-the-checkpoint-went-unnoticed](restore-beyond-the-checkpoint-went-unnoticed.md) | A restore of the database went unnoticed if it undid only changes after the checkpoint |
| [restore-dropped-kept-skips](restore-dropped-kept-skips.md) | A restore or a recovery dropped skips that it had not lost |
| [restore-is-not-noticed](restore-is-not-noticed.md) | After a restore, Kafka consumers, HTTP writers and old cursors went on unaware until one more command |
| [restore-kept-an-unshared-tail](restore-kept-an-unshared-tail.md) | After a restore, a lost Kafka offset was accepted if the backup held uncommitted entries |
| [restore-of-some-shards-passed-a-stream](restore-of-some-shards-passed-a-stream.md) | A restore of some shards did not stop a stream that had given them away |
| [restore-revived-an-ended-certificate](restore-revived-an-ended-certificate.md) | A restore revived a removed host's certificate (partly open) |
| [resumed-group-skipped-its-added-topic](resumed-group-skipped-its-added-topic.md) | A resumed Kafka group skipped in a topic that it had added after the backup |
| [resumed-save-repeated-changes](resumed-save-repeated-changes.md) | `put --outdated save --resume` saved changes twice |
| [retention-bytes-spared-compacted-records](retention-bytes-spared-compacted-records.md) | retention.bytes did not limit the compacted records of a compact,delete topic |
| [retry-across-an-upgrade-refused](retry-across-an-upgrade-refused.md) | A saved Kafka batch was refused when it was retried across an upgrade from 0.3.0 |
| [retrying-http-writer-starves](retrying-http-writer-starves.md) | An HTTP writer that retried could be refused again and again |
| [returning-node-deleted-latest-values](returning-node-deleted-latest-values.md) | A returning node deleted the latest values that a recovery had lost |
| [returning-nodes-kept-a-second-catalog](returning-nodes-kept-a-second-catalog.md) | Nodes that returned after a forced recovery kept a second catalog, and served the old history |
| [returning-survivor-erased-the-cluster](returning-survivor-erased-the-cluster.md) | After two forced recoveries, one returning node made three sound replicas delete their data |
| [reused-name-was-not-dense](reused-name-was-not-dense.md) | A feed with a reused name seemed to hold 10^15 records |
| [revoked-admin-forced-a-recovery](revoked-admin-forced-a-recovery.md) | A revoked admin could force a recovery |
| [revoked-consumer-got-a-false-cause](revoked-consumer-got-a-false-cause.md) | A revoked Kafka consumer was sometimes told that it lacked a right on its topic |
| [revoked-name-was-free-again](revoked-name-was-free-again.md) | A revoked token's name was free again after some minutes |
| [revoked-read-said-nothing](revoked-read-said-nothing.md) | A read whose token was revoked ended with no error line |
| [revoked-token-on-a-cut-off-node](revoked-token-on-a-cut-off-node.md) | A revoked token worked without limit on a node that was cut off from the catalog |
| [revoked-token-revived](revoked-token-revived.md) | A revoked token worked again after a restore or a recovery of the catalog |
| [revoking-the-token-in-use-failed](revoking-the-token-in-use-failed.md) | Revoking the token in use worked, but failed |
| [rival-recoveries-wait-for-each-other](rival-recoveries-wait-for-each-other.md) | Two rival recoveries waited for each other for good |
| [rival-writers-did-not-accept-a-loss](rival-writers-did-not-accept-a-loss.md) | The simulation's rival writers took a documented refusal for a failure |
| [rollback-alert-missed-its-first-sample](rollback-alert-missed-its-first-sample.md) | `BraidRolledBack` stayed silent if the reader came before the first scrape |
| [rows-read-last](rows-read-last.md) | Admitted limits that were tried in the last session (open) |
| [safe-to-stop-beside-a-lagging-copy](safe-to-stop-beside-a-lagging-copy.md) | A node was called safe to stop while another was gigabytes behind |
| [safe-to-stop-from-an-old-catalog](safe-to-stop-from-an-old-catalog.md) | A cut-off node called a needed node safe to stop |
| [safe-to-stop-with-followers-cut-apart](safe-to-stop-with-followers-cut-apart.md) | A leader was called safe to stop while its followers could not reach each other |
| [salvage-beside-a-writer-that-resends](salvage-beside-a-writer-that-resends.md) | A salvage doubled a named writer's changes, and brought back a source's deleted rows |
| [salvage-brought-back-an-erased-value](salvage-brought-back-an-erased-value.md) | A salvage saved a value from before its key's erasure |
| [salvage-could-not-put-large-values](salvage-could-not-put-large-values.md) | A salvage could not put back a value over 1 MiB |
| [salvage-from-before-a-recovery](salvage-from-before-a-recovery.md) | A salvage from before a second recovery lost its newer value |
| [salvage-left-out-lost-commands](salvage-left-out-lost-commands.md) | A salvage named no lost retention, drop, erasure or source |
| [salvage-of-a-refused-node-found-nothing](salvage-of-a-refused-node-found-nothing.md) | The salvage of a refused node found nothing, and succeeded |
| [salvage-of-all-after-a-trim](salvage-of-all-after-a-trim.md) | After any trim, a `salvage --all` either left the lost writes out or repeated expired ones |
| [salvage-printed-too-little](salvage-printed-too-little.md) | `node salvage` printed too little, and succeeded |
| [salvage-repeated-a-retried-record](salvage-repeated-a-retried-record.md) | A salvage saved a retried record without a key twice |
| [salvage-replaced-newer-values](salvage-replaced-newer-values.md) | A salvage saved old values over newer ones, and after 0.3.0 repeated kept changes |
| [salvage-rule-lost-an-earlier-recovery](salvage-rule-lost-an-earlier-recovery.md) | The rule for a salvage lost the writes of an earlier recovery |
| [salvage-skipped-an-erased-keys-delete](salvage-skipped-an-erased-keys-delete.md) | A salvage skipped the lost delete of an erased key |
| [salvage-took-older-changes-for-newer](salvage-took-older-changes-for-newer.md) | A salvage took older changes for newer ones |
| [salvage-trusts-an-old-comparison](salvage-trusts-an-old-comparison.md) | A refused node that has once stopped for a recovery is said to have nothing of a later loss |
| [same-id-producers-changed-nodes](same-id-producers-changed-nodes.md) | After a drain, plain producers with one host and id were reordered |
| [sarama-stalled-after-a-refused-batch](sarama-stalled-after-a-refused-batch.md) | An idempotent sarama producer stalled after a batch that did not fit the partitioner |
| [scrub-fell-behind](scrub-fell-behind.md) | On a busy disk the scrub fell behind |
| [search-by-time-passed-removed-records](search-by-time-passed-removed-records.md) | A search by time passed over removed records (partly open) |
| [second-copy-of-partitions-was-quadratic](second-copy-of-partitions-was-quadratic.md) | A second copy of many partitions read the table once for each |
| [second-first-token](second-first-token.md) | A host that was added later had an admin token that was neither listed nor revoked |
| [second-leap-broke-starts-by-time](second-leap-broke-starts-by-time.md) | A second short leap of all clocks broke starts by time |
| [second-outage-hid-new-records](second-outage-hid-new-records.md) | A Kafka group skipped new records if their shard was down at its first join and again at a later one |
| [second-preview-a-day-late](second-preview-a-day-late.md) | A second recovery's preview showed tomorrow |
| [second-recovery-repeated-counts](second-recovery-repeated-counts.md) | A second recovery counted like a lost one, so its clients were not told |
| [second-saving-taken-for-the-first](second-saving-taken-for-the-first.md) | "A change has two times" was a fault of the checker |
| [second-snapshot-missed-a-slow-commit](second-snapshot-missed-a-slow-commit.md) | A second snapshot missed a commit that waited for its standby |
| [second-worker-from-earliest-was-not-told](second-worker-from-earliest-was-not-told.md) | A group's second worker passed over what size had removed |
| [seek-hid-a-dropped-table](seek-hid-a-dropped-table.md) | After a new snapshot, a Debezium copy kept the rows of a dropped table |
| [seek-left-a-topic-out](seek-left-a-topic-out.md) | A seek left out a Kafka group's quiet topic, and a rewind then made it skip |
| [seek-printed-all-twice](seek-printed-all-twice.md) | `braid group seek` printed the row `all` twice |
| [seek-refused-after-a-leave](seek-refused-after-a-leave.md) | A seek or a drop got CONFLICT just after a worker had left |
| [seek-to-a-lost-cursor](seek-to-a-lost-cursor.md) | `group seek` took a cursor of a lost history |
| [shift-hid-later-writes](shift-hid-later-writes.md) | After a shift of dates, given-up nodes deleted writes that they had taken since the recovery |
| [shift-redated-read-changes](shift-redated-read-changes.md) | A shift of dates gave another time to changes that had been read |
| [shift-redated-saved-changes](shift-redated-saved-changes.md) | A shift redated the changes of shards that were out of reach |
| [silent-neighbours-backdated-changes](silent-neighbours-backdated-changes.md) | Changes were dated before an outage if the neighbours fell silent just after the restart |
| [silent-shard-hid-new-records](silent-shard-hid-new-records.md) | A new Kafka group skipped a new topic's records if their shard was silent at its join, and its clock behind |
| [single-copies-raised-no-alert](single-copies-raised-no-alert.md) | Shards with one copy raised no alert |
| [size-limit-compacted-within-the-lag](size-limit-compacted-within-the-lag.md) | A size limit compacted records within min.compaction.lag.ms, in silence |
| [size-limit-left-disks-full](size-limit-left-disks-full.md) | A size limit did not free full disks whose history was in open files |
| [skip-missed-a-timed-out-worker](skip-missed-a-timed-out-worker.md) | A skip never freed a worker that was past its `pollTimeout` |
| [slow-catalog-leader-draws-all-nodes](slow-catalog-leader-draws-all-nodes.md) | A slow mark on the catalog's leader drew all nodes to one replica |
| [slow-consumer-starved-a-partition](slow-consumer-starved-a-partition.md) | A Kafka consumer that polled seldom got nothing of some partitions for minutes |
| [slow-counts-outlasted-their-request](slow-counts-outlasted-their-request.md) | A group could not be shown while its shards' history was busy |
| [slow-disks-passed-the-lead-around](slow-disks-passed-the-lead-around.md) | When all disks were slow, leaders handed over without end |
| [slow-leader-misdated-changes](slow-leader-misdated-changes.md) | A start by time passed over what a leader with a slow clock had saved |
| [slow-producers-stopped-pipelining](slow-producers-stopped-pipelining.md) | A few slow Kafka producers made a healthy one wait for seconds |
| [slow-readers-held-back-a-live-one](slow-readers-held-back-a-live-one.md) | Slow readers held back a live reader of large values |
| [slow-readers-of-large-values-held-up-live-ones](slow-readers-of-large-values-held-up-live-ones.md) | Slow HTTP readers of large values held up live ones |
| [slow-readers-of-many-feeds](slow-readers-of-many-feeds.md) | Slow readers of many feeds ended a node |
| [slow-stream-lost-every-page](slow-stream-lost-every-page.md) | An HTTP worker's stream that was slow to open waited for a second |
| [small-writers-filled-the-heap](small-writers-filled-the-heap.md) | Short-lived writers ended a small node with many shards |
| [snapshot-dated-a-tick-ahead](snapshot-dated-a-tick-ahead.md) | A true snapshot was refused as a tick too new |
| [snapshot-did-not-wait-for-a-migrations-copy](snapshot-did-not-wait-for-a-migrations-copy.md) | A snapshot did not wait for the copy after a migration |
| [snapshot-was-complete-during-the-first-copy](snapshot-was-complete-during-the-first-copy.md) | "The snapshot is complete" while the source was still copying the table |
| [snapshots-kept-nearly-every-value](snapshots-kept-nearly-every-value.md) | Snapshots kept nearly every old value |
| [snapshots-took-large-rows-unreserved](snapshots-took-large-rows-unreserved.md) | Snapshots took large rows without room for them |
| [snapshots-waited-for-other-shards](snapshots-waited-for-other-shards.md) | A shard or a catalog without a majority stalled the snapshots of healthy streams |
| [sound-offset-of-a-new-feed-refused](sound-offset-of-a-new-feed-refused.md) | A Kafka consumer was refused a sound offset after its feed was made anew |
| [source-add-advised-a-superusers-rights](source-add-advised-a-superusers-rights.md) | Adding a source advised making its role a member of the superuser |
| [source-emptied-a-partitioned-table-without-a-key](source-emptied-a-partitioned-table-without-a-key.md) | While a partitioned table's key was replaced, its rows were deleted and vouched for |
| [source-held-up-its-databases-shutdown](source-held-up-its-databases-shutdown.md) | A source that waited for Braid held up its database's shutdown |
| [source-ignored-quoted-patterns](source-ignored-quoted-patterns.md) | A source silently ignored a pattern that was quoted or followed a space |
| [source-ignored-sslrootcert](source-ignored-sslrootcert.md) | A source ignored the authority that its URL named |
| [source-kept-a-column-name-that-was-rolled-back](source-kept-a-column-name-that-was-rolled-back.md) | A column that was renamed and renamed back left rows with the wrong name |
| [source-kept-old-labels-of-a-type](source-kept-old-labels-of-a-type.md) | Renaming an enum's label or altering a composite type left stale rows |
| [source-lost-a-new-partitions-first-changes](source-lost-a-new-partitions-first-changes.md) | The first changes of a new partition were lost |
| [source-lost-changes-after-a-schema-was-renamed](source-lost-changes-after-a-schema-was-renamed.md) | After a schema was renamed, its tables got no live change and were copied over and over |
| [source-lost-rows-moved-out-of-a-detached-partition](source-lost-rows-moved-out-of-a-detached-partition.md) | Rows that moved out of a detached partition were deleted from the live table |
| [source-lost-rows-while-a-key-was-off](source-lost-rows-while-a-key-was-off.md) | Rows were lost if a key was off for a moment under a full replica identity |
| [source-made-the-applications-updates-fail](source-made-the-applications-updates-fail.md) | A source made the application's updates and deletes fail |
| [source-never-copied-a-domain-key](source-never-copied-a-domain-key.md) | A table with a domain in its key was never copied past 2,000 rows |
| [source-progress-vouched-for-a-migration](source-progress-vouched-for-a-migration.md) | A progress record vouched for a table just after its migration's news |
| [source-readded-column-had-old-values](source-readded-column-had-old-values.md) | A column that was dropped and added again had its old values |
| [source-scaled-money-wrongly](source-scaled-money-wrongly.md) | Money had the wrong scale unless its currency had two decimals |
| [source-stopped-at-a-null-in-a-former-key](source-stopped-at-a-null-in-a-former-key.md) | A NULL in a former key column stopped a source for good |
| [source-stopped-by-an-unconvertible-byte](source-stopped-by-an-unconvertible-byte.md) | One byte with no Unicode form stopped a source for good |
| [source-stopped-by-unselected-tables](source-stopped-by-unselected-tables.md) | Tables that a source did not select stopped it |
| [sources-ran-nodes-out-of-memory](sources-ran-nodes-out-of-memory.md) | Sources ran one node after another out of memory |
| [spare-worker-knew-one-node](spare-worker-knew-one-node.md) | A spare worker dropped out of its group with the only node that it named |
| [spread-key-unnoticed](spread-key-unnoticed.md) | A Kafka partitioner that spreads a key was not always caught |
| [stale-node-admitted-a-removed-host](stale-node-admitted-a-removed-host.md) | A node that had missed a removal gave the removed host the catalog |
| [stall-during-a-stop](stall-during-a-stop.md) | A short stall during another node's orderly stop halted the cluster |
| [stalled-node-safe-to-stop](stalled-node-safe-to-stop.md) | A needed node was called safe to stop as soon as it stalled |
| [stamps-were-taken-for-times](stamps-were-taken-for-times.md) | Once the clocks had gone back, Kafka groups skipped records |
| [start-by-age-drifted](start-by-age-drifted.md) | A start by age drifted while it waited out an outage |
| [start-by-time-after-a-leap](start-by-time-after-a-leap.md) | A start by time passed over a change just after all clocks had leapt |
| [start-by-time-was-not-closed](start-by-time-was-not-closed.md) | The cursor of a start by time or age skipped later changes |
| [starved-node-opens-readers-slowly](starved-node-opens-readers-slowly.md) | A reader of many quiet streams took 6 s to start behind another |
| [static-member-fenced-by-a-late-join](static-member-fenced-by-a-late-join.md) | A static Kafka member was fenced by its dead process's late join |
| [static-member-fenced-by-its-old-self](static-member-fenced-by-its-old-self.md) | A static Kafka member was fenced by its own dead process |
| [static-member-fenced-without-an-id](static-member-fenced-without-an-id.md) | A static librdkafka member was fenced after an outage, with no rival |
| [static-members-blocked-another-protocol](static-members-blocked-another-protocol.md) | Static members that had stopped kept their group from changing its protocol |
| [static-restart-skipped](static-restart-skipped.md) | A static Kafka member that restarted skipped what had come to a topic without commits |
| [steady-erasures-starved-snapshots](steady-erasures-starved-snapshots.md) | Steady erasures held up a source's snapshots |
| [stored-fields-under-an-old-version](stored-fields-under-an-old-version.md) | 0.5.0 ran on the folders of 0.6.0 |
| [stored-start-counted-as-progress](stored-start-counted-as-progress.md) | A new Kafka group at `latest` got old records |
| [stranger-outstayed-its-limit](stranger-outstayed-its-limit.md) | An HTTP connection without a token stayed for good if it stopped reading |
| [strangers-took-all-places](strangers-took-all-places.md) | Connections without a token could take all places of a port |
| [stray-consent-deleted-writes](stray-consent-deleted-writes.md) | An `accept-recovery` that nobody had asked for deleted writes and tables |
| [stream-at-home-in-a-strange-shard](stream-at-home-in-a-strange-shard.md) | A small table's stream stalled with a shard that never had any of it |
| [stream-needed-its-former-shards](stream-needed-its-former-shards.md) | A stream could not be opened at its end while a shard that it once had was down |
| [streams-join-could-not-restore](streams-join-could-not-restore.md) | A join of Kafka Streams could not restore a quiet partition |
| [streams-table-lacked-expired-rows](streams-table-lacked-expired-rows.md) | A Kafka Streams table silently lacked expired rows |
| [streams-was-refused-its-search-by-time](streams-was-refused-its-search-by-time.md) | Kafka Streams was refused its search in a trimmed changelog |
| [streams-without-changelogs](streams-without-changelogs.md) | The manual led Kafka Streams joins to wrong results |
| [stuck-disk-had-the-newest-entries](stuck-disk-had-the-newest-entries.md) | After a crash, a shard waited for a stuck disk that alone had its newest entries |
| [stuck-table-stalls-kafka-writes](stuck-table-stalls-kafka-writes.md) | Kafka producers of a stuck table stall their node's writes to healthy tables |
| [successor-lost-its-disk](successor-lost-its-disk.md) | A new voter that lost its disk waited for the dead node that it replaced |
| [suspension-not-shown](suspension-not-shown.md) | Suspended tokens were shown by no tool once one was accepted |
| [table-grown-while-empty-had-no-snapshot](table-grown-while-empty-had-no-snapshot.md) | A table that grew while empty, before the upgrade, never had a snapshot again |
| [tail-ended-early](tail-ended-early.md) | tail exited 0 with changes missing |
| [tail-passed-a-hand-off](tail-passed-a-hand-off.md) | `tail --stream` passed a hand-off at once |
| [tail-suppressed-its-own-error](tail-suppressed-its-own-error.md) | `tail --join` could end with INTERNAL instead of its error |
| [tail-waited-in-silence](tail-waited-in-silence.md) | `tail` waited without a word in a healthy cluster |
| [time-search-passed-compacted-records](time-search-passed-compacted-records.md) | A search by time passed over compacted records whose timestamps were ahead |
| [timestamp-before-1970](timestamp-before-1970.md) | A Kafka record from before 1970 ended every node that served it |
| [tiny-changes-filled-the-heap](tiny-changes-filled-the-heap.md) | One writer's flood of tiny changes ended a node of 256 MB |
| [told-group-taken-for-returned](told-group-taken-for-returned.md) | A lost Kafka group that had only been refused skipped once new groups were accepted |
| [tombstone-missed-without-a-group](tombstone-missed-without-a-group.md) | A consumer without a group can miss a tombstone (a limit) |
| [trial-folder-accepted](trial-folder-accepted.md) | A node with the folder of a one-node cluster served that cluster |
| [trim-in-a-leap-hid-expired-changes](trim-in-a-leap-hid-expired-changes.md) | After a long leap of all clocks, a start by time passed over expired changes in silence |
| [trimmed-by-stale-settings](trimmed-by-stale-settings.md) | Nodes that were cut off from the catalog trimmed by the old retention |
| [trimmed-values-stayed-in-the-journal](trimmed-values-stayed-in-the-journal.md) | Values that were trimmed early, or drained away, stayed in the journal for hours |
| [trims-of-many-tables-took-the-loop](trims-of-many-tables-took-the-loop.md) | With thousands of tables, choosing trims took the whole loop |
| [trims-stayed-a-round-behind](trims-stayed-a-round-behind.md) | Trims could stay a second behind for good |
| [truncate-held-up-other-tables](truncate-held-up-other-tables.md) | A `TRUNCATE` held up all of a source's tables |
| [twin-process](twin-process.md) | A second process with a running node's id and address caused elections without end |
| [two-damaged-copies-passed-for-torn](two-damaged-copies-passed-for-torn.md) | Two damaged copies of a last write passed for torn ones |
| [two-newer-folders-among-backups](two-newer-folders-among-backups.md) | Two newer folders that were named beside one backup brought back what it gave up (partly open) |
| [two-partitioners-split-a-key](two-partitioners-split-a-key.md) | Two clients' default partitioners put a key of a pinned table in two streams |
| [two-steps-back-misplaced-starts](two-steps-back-misplaced-starts.md) | After the clocks went back in two steps, a start by time gave too much |
| [uncalled-founders-second-cluster](uncalled-founders-second-cluster.md) | Empty founders that nobody called founded a second cluster beside the first |
| [unformed-catalog-asked-no-shard](unformed-catalog-asked-no-shard.md) | After two rival recoveries, every replica of a shard was set aside |
| [unformed-catalog-shifted-no-shard](unformed-catalog-shifted-no-shard.md) | A catalog without shards met a bug when the clocks went back |
| [unhealthy-long-after-a-slowdown](unhealthy-long-after-a-slowdown.md) | A cluster counted as unhealthy for minutes after a slowdown |
| [unheard-grant-stranded-partitions](unheard-grant-stranded-partitions.md) | Partitions that a member never heard of stayed unread for five minutes |
| [unlisted-partition-lost-changes](unlisted-partition-lost-changes.md) | A new partition was suspended, and lost changes, until the publication listed it |
| [unnamed-rollback-skips-kafka-records](unnamed-rollback-skips-kafka-records.md) | After an unnamed rollback a Kafka consumer skips (open) |
| [unreadable-page-kept-a-node-down](unreadable-page-kept-a-node-down.md) | One unreadable page put a node into a crash loop |
| [unreleased-format-crashed](unreleased-format-crashed.md) | A folder of an unreleased build ended every node with `INTERNAL` |
| [unsaved-running-clock-trimmed-early](unsaved-running-clock-trimmed-early.md) | Two starts without a saved running clock trimmed fresh changes |
| [until-now-page-held-at-a-hand-off](until-now-page-held-at-a-hand-off.md) | A worker's page until now held its changes for 25 s |
| [used-number-was-saved-in-part](used-number-was-saved-in-part.md) | An HTTP write under a used number is saved in part, and did not say so |
| [valid-token-blamed](valid-token-blamed.md) | Kafka producers were told that a valid token had no right, and dropped records |
| [vouching-was-asked-before-the-upgrade](vouching-was-asked-before-the-upgrade.md) | A table with the partitioner `any` had no snapshot during an upgrade |
| [waiting-page-kept-its-timers](waiting-page-kept-its-timers.md) | A page that waited at hand-offs filled the heap |
| [waiting-trims-walked-all-tables](waiting-trims-walked-all-tables.md) | Trims that waited for a flush walked all tables |
| [way-back-deleted-a-table](way-back-deleted-a-table.md) | Going back to a left-out history deleted its table |
| [way-back-deleted-what-it-kept](way-back-deleted-what-it-kept.md) | The manual's way back for some shards deleted the history that it was to keep |
| [way-back-drops-a-setting](way-back-drops-a-setting.md) | The way back by `go-back` drops the settings and revocations of the side that is kept |
| [way-back-emptied-other-shards](way-back-emptied-other-shards.md) | The manual's way back to another history destroyed the other shards |
| [way-back-safe-point-too-late](way-back-safe-point-too-late.md) | After the way back to an ended history, a Kafka consumer skipped kept records and kept lost ones |
| [way-back-told-nobody](way-back-told-nobody.md) | After the way back for a whole cluster, a Kafka group went on unaware |
| [way-back-under-old-ids](way-back-under-old-ids.md) | Going back gave a table of 0.4.0 another table's changes |
| [wide-feed-filled-the-heap](wide-feed-filled-the-heap.md) | Showing a wide feed ended a small node |
| [wide-feeds-consumer-stalled-all](wide-feeds-consumer-stalled-all.md) | One Kafka consumer of a wide feed stalled all tables |
| [wide-flood-ends-small-heaps](wide-flood-ends-small-heaps.md) | A flood into 400,000 partitions ended nodes with small heaps |
| [wide-group-never-shown](wide-group-never-shown.md) | A group that was behind on the widest feed could not be shown, sought or dropped |
| [wide-group-timed-out-beside-stalled-shards](wide-group-timed-out-beside-stalled-shards.md) | A wide group could not be shown while other shards had no majority |
| [worker-charged-for-idle-streams](worker-charged-for-idle-streams.md) | An HTTP worker of many streams got 429 for good |
| [worker-expired-while-it-was-checked](worker-expired-while-it-was-checked.md) | A worker lost its streams while its cursors were checked for a loss |
| [worker-that-stops-polling](worker-that-stops-polling.md) | A worker that lives but stops polling keeps its streams (open) |
| [worker-told-of-two-restores](worker-told-of-two-restores.md) | A worker was told that two nodes of one restore had been parted |
| [worker-with-room-starved-streams](worker-with-room-starved-streams.md) | An HTTP worker with time to spare never got some streams, or stalled after a move |
| [workers-unaware-of-a-loss](workers-unaware-of-a-loss.md) | Workers went on unaware after a restore or a recovery, or saved a checkpoint of the lost history |
| [workers-waited-after-a-resize](workers-waited-after-a-resize.md) | After a resize without room, workers waited with no error |
| [wrapped-table-skipped-after-a-move](wrapped-table-skipped-after-a-move.md) | With moves, readers skipped changes of a table from 0.3.0 or earlier |
| [write-after-move-in-old-stream](write-after-move-in-old-stream.md) | A write that was sent after a move had returned went to the old stream |
| [write-before-the-restore-was-saved](write-before-the-restore-was-saved.md) | A folder took writes before it had saved its restore |
| [write-only-token-joined-a-group](write-only-token-joined-a-group.md) | A write-only token joined its owner's live Kafka group |
| [writer-forgotten-at-an-upgrade](writer-forgotten-at-an-upgrade.md) | After an upgrade, an HTTP writer was told of a recovery from before its time |
| [writer-forgotten-too-soon](writer-forgotten-too-soon.md) | A retry got WRITER_FORGOTTEN after 12 other writers |
| [writer-heard-late-after-two-restores](writer-heard-late-after-two-restores.md) | A writer heard late of its loss, after two restores had given a number twice |
| [writers-fed-a-failover](writers-fed-a-failover.md) | Writers made a failover, or an overload, worse |
| [writers-of-large-values-ended-nodes](writers-of-large-values-ended-nodes.md) | Writers of large values ended nodes |
| [writers-states-filled-the-heap](writers-states-filled-the-heap.md) | Named writers' states ended small nodes, and again at each start |
| [writes-after-a-recovery-deleted](writes-after-a-recovery-deleted.md) | Nodes that a recovery had given up took writes, and then deleted them |
| [writes-into-another-table](writes-into-another-table.md) | After a restore, a running writer's writes were saved in another table |
| [wrong-stream-after-a-move](wrong-stream-after-a-move.md) | A read until now named the wrong stream |
