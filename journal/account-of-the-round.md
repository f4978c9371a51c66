# What became of each known bug of 0.6.0

The ids are those of the lists that the round began with, at ff4a6057. A model took the states from the journal, the fixers' notes, the README and the code, and ran nothing.
So "fixed" is the fixer's record. [The last session](last-fixes-after-060.md) has the reruns on the final code, what the fixes cost Tidewell, and what was not tested.
[The changed tests](changed-tests.md) are recorded apart, and the bugs that testers found during the round are in [the index](bugs/README.md).

| Word | Meaning |
| --- | --- |
| Open | It was worked on, and is still there. |
| Shown to be unfixable | An entry argues that a fix would break another promise. It says whether anyone has checked that. |
| Not reached | Nothing records a fix or an attempt. Most such rows were only read, and never reproduced. |
| Listed | It is in the README's [known issues](../README.md#known-issues). |

| | Fixed | In part | Open | Not reproduced | Shown to be unfixable | Not reached |
| --- | --- | --- | --- | --- | --- | --- |
| Scripts | 100 | 5 | 5 | 0 | 1 | 0 |
| Seeds of 0.6.0 | 11 | 0 | 0 | 0 | 0 | 0 |
| What the journal admitted | 13 | 10 | 25 | 0 | 5 | 22 |
| What the manual admitted | 8 | 15 | 15 | 0 | 4 | 3 |
| Checks that were eased | 8 | 6 | 4 | 3 | 0 | 0 |
| Leads from the code | 19 | 6 | 0 | 3 | 0 | 0 |
| The work that CI refused | 4 | 2 | 0 | 1 | 0 | 0 |

## Scripts

| Which | State | Backed by |
| --- | --- | --- |
| alarms/01 | fixed | [static-member-fenced-by-its-old-self](bugs/static-member-fenced-by-its-old-self.md) |
| alarms/02, consensus/05 | fixed | [only-voter-never-trimmed](bugs/only-voter-never-trimmed.md). Only an adaptation of consensus/05 was run. |
| alarms/03, kafka/02, record/02, reports/86, suspects/09 | fixed | [recut-batches](bugs/recut-batches.md), which lists narrower cases that are left |
| alarms/04 | fixed | [kept-write-changed-its-number](bugs/kept-write-changed-its-number.md) |
| alarms/05 | fixed | [rejoined-group-read-on-before-its-error](bugs/rejoined-group-read-on-before-its-error.md). A sibling is listed. |
| connectors/01, connectors/02 | fixed | [copy-committed-ahead-of-its-file](bugs/copy-committed-ahead-of-its-file.md) |
| connectors/03 | in part | [two-partitioners-split-a-key](bugs/two-partitioners-split-a-key.md). Listed. |
| connectors/04, connectors/05, connectors/06 | fixed | [copy-differed-silently](bugs/copy-differed-silently.md): the copy stops aloud. |
| connectors/07 | fixed | [mirror-stalled-with-only-warnings](bugs/mirror-stalled-with-only-warnings.md) |
| connectors/08 | fixed | [streams-table-lacked-expired-rows](bugs/streams-table-lacked-expired-rows.md) |
| connectors/09 | in part | [flink-skipped-in-an-empty-partition](bugs/flink-skipped-in-an-empty-partition.md). The script still shows it. Listed. |
| connectors/10 | in part | [copy-lost-a-row-whose-key-changed](bugs/copy-lost-a-row-whose-key-changed.md): only the manual's copy notices. Listed. |
| connectors/11 | open | [debezium-copy-position](debezium-copy-position.md). Listed. |
| connectors/12 | fixed | [second-snapshot-missed-a-slow-commit](bugs/second-snapshot-missed-a-slow-commit.md) |
| consensus/01 | fixed | [only-voter-never-trimmed](bugs/only-voter-never-trimmed.md). The damaged shard grows only after its trim. |
| consensus/02 | fixed | [growth-taken-for-a-recovery](bugs/growth-taken-for-a-recovery.md) |
| consensus/03, core/06 | fixed | [cut-log-led-alone](bugs/cut-log-led-alone.md) |
| consensus/04 | fixed | [accept-loss-gave-up-everything](bugs/accept-loss-gave-up-everything.md), [only-checkpoint-took-its-shard](bugs/only-checkpoint-took-its-shard.md) |
| consensus/06 | fixed | [checkpoint-outgrew-a-frame](bugs/checkpoint-outgrew-a-frame.md) |
| consensus/07 | fixed | [restart-forgot-damage](bugs/restart-forgot-damage.md) |
| consensus/08 | fixed | [flood-kept-a-voter-absent](bugs/flood-kept-a-voter-absent.md) |
| core/01, core/02 | fixed | [moves-were-not-watched](bugs/moves-were-not-watched.md) |
| core/03 | fixed | [connections-took-all-files](bugs/connections-took-all-files.md) |
| core/04 | fixed | [hung-history-files](bugs/hung-history-files.md) |
| core/05 | fixed | [move-rested-at-four-voters](bugs/move-rested-at-four-voters.md) |
| groups/01, limits/04 | fixed | [odd-checkpoint-stopped-nodes](bugs/odd-checkpoint-stopped-nodes.md) |
| groups/02, library/07 | fixed | [put-saved-past-a-bad-line](bugs/put-saved-past-a-bad-line.md) |
| groups/03 | fixed | [until-now-page-held-at-a-hand-off](bugs/until-now-page-held-at-a-hand-off.md) |
| groups/04 | fixed | [epochs-fell-across-a-drop](bugs/epochs-fell-across-a-drop.md) |
| groups/05 | fixed | [http-worker-fenced-within-its-session](bugs/http-worker-fenced-within-its-session.md) |
| groups/06 | fixed | [manuals-programs-died-at-a-503](bugs/manuals-programs-died-at-a-503.md) |
| groups/07, groups/08, groups/10 | fixed | [worker-with-room-starved-streams](bugs/worker-with-room-starved-streams.md) |
| groups/09 | fixed | [waiting-page-kept-its-timers](bugs/waiting-page-kept-its-timers.md) |
| groups/11, groups/13 | fixed | [committing-worker-ignored-refusals](bugs/committing-worker-ignored-refusals.md) |
| groups/12 | fixed | [resize-blocked-a-full-group](bugs/resize-blocked-a-full-group.md) |
| kafka/01 | fixed | [large-produce-request-was-hung-up-on](bugs/large-produce-request-was-hung-up-on.md). A small heap still refuses the largest requests. |
| kafka/03 | fixed | [librdkafka-could-not-parse-a-fetch](bugs/librdkafka-could-not-parse-a-fetch.md) |
| kafka/04 | fixed | [stored-start-counted-as-progress](bugs/stored-start-counted-as-progress.md) |
| kafka/05 | fixed | [guarded-commit-hung-in-an-outage](bugs/guarded-commit-hung-in-an-outage.md). A sibling is listed. |
| kafka/06 | open | [plain-producer-stalled-beside-a-dead-shard](bugs/plain-producer-stalled-beside-a-dead-shard.md): two fixes were undone. Listed. |
| kafka/07 | fixed | [old-sarama-never-committed](bugs/old-sarama-never-committed.md) |
| kafka/08 | fixed | [idle-kafka-partitions-were-polled](bugs/idle-kafka-partitions-were-polled.md) |
| library/01 | fixed | [lag-behind-many-moves](bugs/lag-behind-many-moves.md) |
| library/02 | fixed | [spare-worker-knew-one-node](bugs/spare-worker-knew-one-node.md) |
| library/03 | fixed | [tail-waited-in-silence](bugs/tail-waited-in-silence.md) |
| library/04 | fixed | [used-number-was-saved-in-part](bugs/used-number-was-saved-in-part.md), unless one writer's requests overlap |
| library/05 | fixed | [own-cursors-skipped-new-streams](bugs/own-cursors-skipped-new-streams.md) |
| library/06 | fixed | [one-reader-too-many-failed-the-writer](bugs/one-reader-too-many-failed-the-writer.md) |
| limits/01 | fixed | [one-feed-filled-the-catalog](bugs/one-feed-filled-the-catalog.md) |
| limits/02 | fixed | [wide-feed-filled-the-heap](bugs/wide-feed-filled-the-heap.md) |
| operator/01 | fixed | [announcement-admitted-a-newer-folder](bugs/announcement-admitted-a-newer-folder.md) |
| operator/02 | fixed | [announcement-renumbered-sound-shards](bugs/announcement-renumbered-sound-shards.md): the operator names the shards. |
| operator/03, record/01, suspects/08 | fixed | [kafka-groups-notice-was-used-up](bugs/kafka-groups-notice-was-used-up.md). suspects/08 was replaced. |
| operator/04 | fixed | [http-worker-dropped-a-lost-page](bugs/http-worker-dropped-a-lost-page.md) |
| operator/05 | fixed | [rehearsal-wrote-to-the-live-cluster](bugs/rehearsal-wrote-to-the-live-cluster.md) |
| reads/01, reads/03, suspects/04 | fixed | [raw-clock-ended-files-and-counted](bugs/raw-clock-ended-files-and-counted.md) |
| reads/02, reads/04 | fixed | [reads-walked-idle-partitions](bugs/reads-walked-idle-partitions.md) |
| reports/85 | fixed | [busy-partition-starved-a-fetch](bugs/busy-partition-starved-a-fetch.md) |
| reports/88 | open | [stored-start-counted-as-progress](bugs/stored-start-counted-as-progress.md) argues that no fix exists. Listed. |
| reports/89 | fixed | [complete-through-named-an-open-millisecond](bugs/complete-through-named-an-open-millisecond.md) |
| reports/97 | fixed | [journal-took-stray-files](bugs/journal-took-stray-files.md) |
| reports/98 | fixed | [digits-of-a-locale-in-keys](bugs/digits-of-a-locale-in-keys.md) |
| suspects/01, suspects/19, suspects/21 | fixed | [kafka-earliest-trusted-stamps-for-age](bugs/kafka-earliest-trusted-stamps-for-age.md) |
| suspects/02, suspects/03 | fixed | [start-by-time-was-not-closed](bugs/start-by-time-was-not-closed.md) |
| suspects/05 | fixed | [one-name-for-two-restores](bugs/one-name-for-two-restores.md) |
| suspects/06 | fixed | [neighbour-replaced-a-refusal](bugs/neighbour-replaced-a-refusal.md) |
| suspects/07 | fixed | [recovery-deleted-the-last-sound-files](bugs/recovery-deleted-the-last-sound-files.md) |
| suspects/10 | open | [unnamed-rollbacks](unnamed-rollbacks.md): unfixable for a bare offset. For members two attempts failed. The second, with leader epochs, could be finished into a partial fix. Listed. |
| suspects/11 | fixed | [registers-shared-one-room](bugs/registers-shared-one-room.md) |
| suspects/12 | shown to be unfixable | [lookalikes](lookalikes.md). Listed. |
| suspects/13 | open | [trimmed-by-stale-settings](bugs/trimmed-by-stale-settings.md) has a design that is not built. Listed. |
| suspects/14 | fixed | [commit-beyond-the-end-stood](bugs/commit-beyond-the-end-stood.md) |
| suspects/15 | fixed | [lost-table-trimmed-unasked](bugs/lost-table-trimmed-unasked.md) |
| suspects/16 | fixed | [write-before-the-restore-was-saved](bugs/write-before-the-restore-was-saved.md) |
| suspects/17, suspects/18 | fixed | [failed-kafka-write-landed-late](bugs/failed-kafka-write-landed-late.md), [late-parts](late-parts.md) |
| suspects/20 | fixed | [light-writer-stopped-a-busy-table](bugs/light-writer-stopped-a-busy-table.md) |
| upgrade/01 | fixed | [stored-fields-under-an-old-version](bugs/stored-fields-under-an-old-version.md), for folders that this release has written |
| upgrade/02 | fixed | [kafka-group-expired-at-a-lag-of-zero](bugs/kafka-group-expired-at-a-lag-of-zero.md) |
| upgrade/03, upgrade/06, upgrade/08 | fixed | [alarms-judged-by-other-rules](bugs/alarms-judged-by-other-rules.md) |
| upgrade/04 | fixed | [empty-node-never-joined](bugs/empty-node-never-joined.md) |
| upgrade/05 | fixed | [refusal-passed-for-silence](bugs/refusal-passed-for-silence.md) |
| upgrade/07 | fixed | [offsets-again-after-going-back](bugs/offsets-again-after-going-back.md) |
| upgrade/09 | fixed | [salvage-replaced-newer-values](bugs/salvage-replaced-newer-values.md). `put` leaves the repeats out. The script was rewritten to check the table, not the printed lines. |
| 050/clients/06, 050/clients/07 | in part | `StreamsTest`; [earliest-was-silent-about-size](bugs/earliest-was-silent-about-size.md). A Kafka member that first asks after another has committed is not told, which is listed. |

## Seeds of 0.6.0

| Which | State | Backed by |
| --- | --- | --- |
| 51009668 | fixed | [move-outlived-its-fence](bugs/move-outlived-its-fence.md) |
| 51019639 | fixed | [worker-expired-while-it-was-checked](bugs/worker-expired-while-it-was-checked.md) |
| 51018405 | fixed | [lost-stream-was-not-found](bugs/lost-stream-was-not-found.md) |
| 9005636 | fixed | [kafka-earliest-trusted-stamps-for-age](bugs/kafka-earliest-trusted-stamps-for-age.md) |
| 51000121, 51019393, 51002338 | fixed | [empty-node-never-joined](bugs/empty-node-never-joined.md) |
| 51007056 | fixed | [unformed-catalog-asked-no-shard](bugs/unformed-catalog-asked-no-shard.md). Traced. |
| 9002331 | fixed | [recovery-heard-of-while-stopping](bugs/recovery-heard-of-while-stopping.md) |
| 51002233 | fixed | [lost-group-was-called-new](bugs/lost-group-was-called-new.md): the message was wrong, and the checker now accepts the code. |
| 51002147 | fixed | The checker's fault. `SimHttpTeam` now looks for a second worker at the answer too. |

## What the journal admitted

| Which | State | Backed by |
| --- | --- | --- |
| JN1, JN5 | shown to be unfixable | [unnamed-rollbacks](unnamed-rollbacks.md), but see suspects/10. Listed. |
| JN2 | in part | [given-up-nodes-outran-the-news](bugs/given-up-nodes-outran-the-news.md). For the rest, see [lookalikes](lookalikes.md). Listed. |
| JN4 | in part | [one-name-for-two-restores](bugs/one-name-for-two-restores.md), [newer-folder-spliced-its-log](bugs/newer-folder-spliced-its-log.md). Listed. |
| JN9 | in part | [refusal-without-acks-took-later-writes](bugs/refusal-without-acks-took-later-writes.md). What a client's kernel drops is left. |
| JN10 | in part | [commit-beyond-the-end-stood](bugs/commit-beyond-the-end-stood.md). Offsets that earlier releases stored are still judged by stamps. |
| JN11 | fixed | [neighbour-replaced-a-refusal](bugs/neighbour-replaced-a-refusal.md), up to 16 refusals |
| JN14 | fixed | [lost-table-trimmed-unasked](bugs/lost-table-trimmed-unasked.md) |
| JN15 | fixed | [recovery-deleted-the-last-sound-files](bugs/recovery-deleted-the-last-sound-files.md) |
| JN16 | fixed | [lost-mark-hid-a-lost-end](bugs/lost-mark-hid-a-lost-end.md) |
| JN17 | fixed | [new-process-was-forgotten](bugs/new-process-was-forgotten.md) |
| JN26 | shown to be unfixable | [rights-that-end](rights-that-end.md). Listed. |
| JN27 | in part | [revoked-admin-forced-a-recovery](bugs/revoked-admin-forced-a-recovery.md). Status, metrics and the 60 s are left. |
| JN28 | fixed | [kafka-group-open-to-its-owners-tokens](bugs/kafka-group-open-to-its-owners-tokens.md) |
| JN31 | shown to be unfixable | [lookalikes](lookalikes.md). Listed. |
| JN33 | shown to be unfixable | [lookalikes](lookalikes.md) |
| JN34 | fixed | [write-before-the-restore-was-saved](bugs/write-before-the-restore-was-saved.md) |
| JN35 | open | As suspects/13 |
| JN37 | in part | [hung-history-files](bugs/hung-history-files.md), [floods-at-once-ended-a-node](bugs/floods-at-once-ended-a-node.md). Also [small-writers-filled-the-heap](bugs/small-writers-filled-the-heap.md) and [kafka-producers-filled-the-heap](bugs/kafka-producers-filled-the-heap.md). Their costs are listed. |
| JN38 | fixed | [burst-of-groups-passed-the-room](bugs/burst-of-groups-passed-the-room.md) |
| JN43 | in part | [recut-batches](bugs/recut-batches.md). kafkajs still fails after 256 reused batches. |
| JN44 | fixed | [given-start-lost-in-a-failover](bugs/given-start-lost-in-a-failover.md) |
| JN54 | fixed | [lag-behind-many-moves](bugs/lag-behind-many-moves.md), [readers-kept-their-own-layouts](bugs/readers-kept-their-own-layouts.md) |
| JN57 | open | [The last session](last-fixes-after-060.md#the-audit). The miss of `slow` is traced and fixed in part. |
| JN58 | not reached | Read only. Its symptom is listed. |
| JN18 | fixed | [lost-cursor-resumed-after-many-terms](bugs/lost-cursor-resumed-after-many-terms.md) |
| JN22 | fixed | [busy-consumers-end-is-old](bugs/busy-consumers-end-is-old.md) |
| JN6, JN7, JN13, JN19 | open | Listed, each with an expected failure |
| JN3 | open | [newer-changes-before-the-error](bugs/newer-changes-before-the-error.md) argues that no fix exists. Listed. |
| JN8 | open | [backfill-changed-places](bugs/backfill-changed-places.md). Reproduced and listed. |
| JN12 | open | Apache Kafka skips too. Listed. |
| JN21 | open | [refusal-lost-before-a-new-epoch](bugs/refusal-lost-before-a-new-epoch.md). Listed. |
| JN32, JN39, JN40, JN51, JN52 | open | [needless-outages-left](bugs/needless-outages-left.md). Reproduced and listed, with no attempt. |
| JN36 | open | [stuck-table-stalls-kafka-writes](bugs/stuck-table-stalls-kafka-writes.md). Argued only, and listed. |
| JN69 | fixed | `FloodsTest`, `WideGroupsStartTest` |
| JN24, JN25, JN29, JN49, JN50 | open | [rows-read-last](bugs/rows-read-last.md). Reproduced and listed, with no attempt. Of JN24 only the cursor was tried. |
| JN45, JN47 | open | `ToldWritersTest.aRecoveryThatLosesNothingFailsNoWriter`, and [rows-read-last](bugs/rows-read-last.md): JN47's group is stopped anyway. Listed. |
| JN23 | open | `DebeziumTest.copyStopsAtABlockingSnapshotThatLooksLikeAWholeOne` brings it about, and the copy stops aloud. A wrong copy was not reproduced. |
| JN48 | open | `UnevenTrimsTest.aKafkaConsumerFromEarliestGetsAllThatASizeLimitHasKept` is expected to fail. Listed. |
| JN53 | in part | As DC26 |
| JN67 | in part | [The audit](third-fixes-after-060.md#the-audit) ran on cores of its own, but not on separate machines. |
| JN68 | in part | The scripts with real kafkajs and a spread key are back in `testing/known-issues`. |
| JN20, JN30, JN41, JN42, JN46, JN55, JN61 | not reached | Only their accounts were read. |
| JN56, JN59, JN60, JN62, JN63, JN64, JN65, JN66 | not reached | Sightings on old code or separate machines, not replayed |
| JN70, JN71, JN72, JN73, JN74, JN75 | not reached | Gaps in the tests, not looked into |

## What the manual admitted

| Which | State | Backed by |
| --- | --- | --- |
| DC1 | shown to be unfixable | [unnamed-rollbacks](unnamed-rollbacks.md), [rights-that-end](rights-that-end.md). The skip and the tokens are listed. |
| DC2 | open | [kafka-go-skips-without-a-group](bugs/kafka-go-skips-without-a-group.md). Listed. |
| DC5 | in part | As JN10 |
| DC6 | fixed | [javascript-rounds-high-offsets](bugs/javascript-rounds-high-offsets.md), with a simulated test only |
| DC8 | shown to be unfixable | [lookalikes](lookalikes.md). Its acknowledged writes are listed. |
| DC9 | fixed | [lost-table-trimmed-unasked](bugs/lost-table-trimmed-unasked.md). The promise is restored. |
| DC10 | fixed | The sentence was stale, and is gone: `StoppedGroupsTest.aReaderThatIsNoWorkerCrashedBeforeItsCommit`. |
| DC11 | in part | [failed-kafka-write-landed-late](bugs/failed-kafka-write-landed-late.md). The bounds for a dead writer are as they were. |
| DC12 | in part | As JN4 |
| DC13 | open | [two-partitioners-split-a-key](bugs/two-partitioners-split-a-key.md): the doctor names more such topics, and their keys lie as before. Listed. |
| DC15 | fixed | [refusal-without-acks-took-later-writes](bugs/refusal-without-acks-took-later-writes.md) |
| DC17 | in part | [removed-host-kept-its-power](bugs/removed-host-kept-its-power.md). A shared certificate never ends. |
| DC18 | fixed | [kafka-group-open-to-its-owners-tokens](bugs/kafka-group-open-to-its-owners-tokens.md) |
| DC21 | in part | [copy-misplaced-an-empty-snapshot](bugs/copy-misplaced-an-empty-snapshot.md), for the clock only |
| DC22 | fixed | [salvage-replaced-newer-values](bugs/salvage-replaced-newer-values.md) |
| DC23 | fixed | [fixes-after-060](fixes-after-060.md): the node advises a salvage first. |
| DC24 | shown to be unfixable | [lookalikes](lookalikes.md) |
| DC25 | in part | [compaction-accepted-by-name](bugs/compaction-accepted-by-name.md). Its effect on a mirror is listed. |
| DC27 | fixed | [scrub-fell-behind](bugs/scrub-fell-behind.md) |
| DC28 | in part | [old-watermark-in-an-outage](bugs/old-watermark-in-an-outage.md), [late-retry-lacks-sequence-numbers](bugs/late-retry-lacks-sequence-numbers.md) |
| DC30 | in part | [given-start-lost-in-a-failover](bugs/given-start-lost-in-a-failover.md). A rejoin or a namesake can still stop a member. |
| DC33 | in part | As JN43. Forgotten producers still get errors. |
| DC36 | in part | [resize-blocked-a-full-group](bugs/resize-blocked-a-full-group.md). The limits of a shard and of the heap still end workers. |
| DC42 | in part | [page-hid-a-streams-error](bugs/page-hid-a-streams-error.md). Shards slower than 130 ms are listed. |
| DC34 | open | As JN45. It has grown: [agreeing-survivors-told-nobody](bugs/agreeing-survivors-told-nobody.md). |
| DC3 | in part | [spread-key-unnoticed](bugs/spread-key-unnoticed.md). No bounded guard is exact. One in the shards is not built. Listed. |
| DC4 | open | As JN8 |
| DC31 | open | As JN36 |
| DC45 | open | As JN32 |
| DC14 | in part | [kept-record-changed-its-offset](bugs/kept-record-changed-its-offset.md). A restarted survivor is listed. |
| DC26 | in part | [size-limit-left-disks-full](bugs/size-limit-left-disks-full.md). A case with a cut link is listed. |
| DC32, DC37 | open | Reproduced and listed, with no attempt |
| DC41 | shown to be unfixable | [lookalikes](lookalikes.md). Listed. |
| DC19, DC20, DC38, DC40 | open | [rows-read-last](bugs/rows-read-last.md). Reproduced and listed, with no attempt. Of DC19 only the times that stand still were tried. |
| DC7 | open | `KafkaLimitsTest.aRetryThatComesWithTheNextNumberIsSavedOnce` is expected to fail. Listed. |
| DC16 | open | `FrontendTokenTest.aRevokedTokenIsRefusedAtOnceByANodeThatIsCutOff` is expected to fail. Listed, as is its outage. |
| DC29 | open | Two expected failures in `TwoFailuresTest`. Listed. |
| DC35 | in part | [write-before-the-restore-was-saved](bugs/write-before-the-restore-was-saved.md) fixed the kill. The manual still forbids a drill at a live founder's address. |
| DC39, DC43, DC44 | not reached | Only their accounts were read. |

## Checks that were eased

| Which | State | Backed by |
| --- | --- | --- |
| EA1 | open | It stays while its cause does: [unnamed-rollbacks](unnamed-rollbacks.md). |
| EA2 | in part | [commit-beyond-the-end-stood](bugs/commit-beyond-the-end-stood.md) made `KafkaStartsTest` strict. The other limits now have expected failures. |
| EA7, EA16, EA19 | open | They stay while their causes do, which are listed: [changed-tests](changed-tests.md#the-eased-checks-once-more), as for the last three rows. |
| EA9 | fixed | [lean-credit-had-no-sum](bugs/lean-credit-had-no-sum.md) |
| EA10 | fixed | [burst-of-groups-passed-the-room](bugs/burst-of-groups-passed-the-room.md) |
| EA11 | fixed | [java-producer-failed-too-many-batches](bugs/java-producer-failed-too-many-batches.md) |
| EA12 | in part | `WorkersErrorsTest.theFirstPageWithRoomHasTheExpiryOfAStreamThatIsSlower`. See DC42. |
| EA14 | fixed | [lost-group-was-called-new](bugs/lost-group-was-called-new.md) |
| EA8 | in part | Strict for Kafka groups and teams with their own cursors, but not tried against a planted fault. The library's team keeps its excuse. |
| EA3, EA5, EA6, EA15 | fixed | The audit's were tried on earlier records. |
| EA18, EA20, EA21 | in part | A kept record's offset is listed. Scripts that depend on timing still need show nothing. One of five tests is stricter. |
| EA4, EA13, EA17 | not reproduced | Unchanged: read again, they let nothing pass that a promise forbids. |

## Leads from the code

| Which | State | Backed by |
| --- | --- | --- |
| CD1, CD3, CD9 | fixed | [odd-checkpoint-stopped-nodes](bugs/odd-checkpoint-stopped-nodes.md), [raft-bug-swallowed-by-a-request](bugs/raft-bug-swallowed-by-a-request.md) |
| CD2 | not reproduced | The fuzz test of stored values found nothing. Setting a replica aside was not tried. |
| CD4 | in part | [write-before-the-restore-was-saved](bugs/write-before-the-restore-was-saved.md), for a restore's record only |
| CD5 | in part | [kafka-groups-notice-was-used-up](bugs/kafka-groups-notice-was-used-up.md) removed Kafka's own rule. |
| CD6 | in part | [failed-kafka-write-landed-late](bugs/failed-kafka-write-landed-late.md): one way into the log |
| CD7 | fixed | [registers-shared-one-room](bugs/registers-shared-one-room.md), [floods-at-once-ended-a-node](bugs/floods-at-once-ended-a-node.md). The margin on the smallest heap is thin. |
| CD8 | in part | [slow-counts-outlasted-their-request](bugs/slow-counts-outlasted-their-request.md). Handlers still get no general deadline. |
| CD10 | fixed | [registers-shared-one-room](bugs/registers-shared-one-room.md) |
| CD11 | fixed | [waiting-page-kept-its-timers](bugs/waiting-page-kept-its-timers.md) |
| CD12, CD22 | fixed | [write-before-the-restore-was-saved](bugs/write-before-the-restore-was-saved.md) |
| CD13 | fixed | [kafka-groups-notice-was-used-up](bugs/kafka-groups-notice-was-used-up.md) |
| CD14 | in part | [given-start-lost-in-a-failover](bugs/given-start-lost-in-a-failover.md) ended the wait of 3 s. Nothing records a fix of the early trim. |
| CD16, CD17 | fixed | [failed-kafka-write-landed-late](bugs/failed-kafka-write-landed-late.md) |
| CD18, CD27 | fixed | [manuals-programs-died-at-a-503](bugs/manuals-programs-died-at-a-503.md) |
| CD20 | in part | [resize-blocked-a-full-group](bugs/resize-blocked-a-full-group.md), the first of its four |
| CD21, CD26 | fixed | [flaky-tests](flaky-tests.md) |
| CD23 | fixed | [revoked-consumer-got-a-false-cause](bugs/revoked-consumer-got-a-false-cause.md) |
| CD24, CD25 | not reproduced | [flaky-tests](flaky-tests.md). Their likely causes are removed. |
| CD28 | fixed | [seek-refused-after-a-leave](bugs/seek-refused-after-a-leave.md) |
| CD19 | fixed | [recovery-hid-an-expiry](bugs/recovery-hid-an-expiry.md), shown on real nodes before and after |
| CD15 | fixed | 9ef05744 keeps a feed's record decoded. One run on real nodes had no stall: [rows-read-last](bugs/rows-read-last.md). |

## The work that CI refused

| Which | State | Backed by |
| --- | --- | --- |
| RW1 | in part | [work-set-aside](work-set-aside.md). One seed has the symptom of 51019639; three need code that was set aside. |
| RW2 | fixed | [kafka-earliest-trusted-stamps-for-age](bugs/kafka-earliest-trusted-stamps-for-age.md) |
| RW3 | fixed | [write-before-the-restore-was-saved](bugs/write-before-the-restore-was-saved.md) |
| RW4 | fixed | [odd-checkpoint-stopped-nodes](bugs/odd-checkpoint-stopped-nodes.md), for its kind |
| RW5 | fixed | [seek-refused-after-a-leave](bugs/seek-refused-after-a-leave.md) |
| RW6 | in part | See CD23 to CD26. |
| RW7 | not reproduced | [flaky-tests](flaky-tests.md): it was only in the work that was set aside. |
