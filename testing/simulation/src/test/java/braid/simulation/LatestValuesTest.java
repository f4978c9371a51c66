package braid.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.RangeMove;
import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.NamedWriter;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.compaction.Compaction;
import braid.compaction.CompactionProtocol;
import braid.config.NodeConfig.Policy;
import braid.latest.ValueFile;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.ShardRange;
import braid.model.Table;
import braid.model.TableRetention;
import braid.model.View;
import braid.protocol.MonitorProtocol;
import braid.protocol.MonitorProtocol.Ailment;
import braid.shard.MoveProtocol;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.wire.Bytes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tables that keep each key's latest value, and readers that start from a snapshot of them. */
final class LatestValuesTest extends Story {
    private static final int RETENTION_SECONDS = 8;

    /** Long enough for a change to be trimmed, and for the rewrite after that. */
    private static final int PAST_RETENTION = 2 * RETENTION_SECONDS;

    private final Map<String, String> source = new TreeMap<>();

    @Test
    void aSnapshotLongAfterRetentionHasEachKeyOnce() {
        startKeeping(3);
        changeKeys(2_000);
        pass(PAST_RETENTION);
        assertThat(read(ReadOptions.feed("changes").untilNow())).isEmpty();
        changeKeys(50);

        assertThat(snapshot()).isNotEmpty().isEqualTo(source);
    }

    @Test
    void aRowsCursorResumesThroughCompactionsAResizeAndTheLossOfALeader() {
        startKeeping(3);
        changeKeys(500);
        pass(PAST_RETENTION);
        List<Change> rows = read(
                ReadOptions.feed("changes").streams(0).from(Start.snapshot()).untilNow());
        List<String> before = filesOn(node(1));

        changeKeys(3_000);
        world.await(cluster.operator.admin().resize("changes", 5));
        pass(4);
        assertThat(filesOn(node(1))).doesNotContainAnyElementsOf(before);
        leaderOf(0).host.kill();

        SimSnapshotReader unrelated =
                new SimSnapshotReader(cluster, cluster.operatorHost, cluster.operator, View.of(changes, 4));
        unrelated.finish();
        List<Change> rest = new ArrayList<>();
        try (Reader reader = world.await(cluster.operator.openReader(
                ReadOptions.feed("changes").from(Start.after(rows.get(9).cursor()))))) {
            await(() -> {
                Batch batch = reader.poll();
                for (; batch != null && !batch.endsSnapshot(); batch = reader.poll()) {
                    rest.addAll(batch.changes());
                }
                return batch != null;
            });
        }
        assertThat(rest).isEqualTo(rows.subList(10, rows.size()));
        await(unrelated::isFinished);
        unrelated.verify();
    }

    @Test
    void aSnapshotExpiresWithItsMomentAndTheErrorNamesTheRemedy() {
        startKeeping(3);
        changeKeys(200);
        Cursor ordinary = read(ReadOptions.feed("changes").untilNow()).get(0).cursor();
        Cursor row = read(fromSnapshot()).get(0).cursor();
        changeKeys(200);
        pass(PAST_RETENTION);

        for (Cursor cursor : List.of(ordinary, row)) {
            assertThatThrownBy(() -> read(ReadOptions.feed("changes")
                            .from(Start.after(cursor))
                            .untilNow()))
                    .isInstanceOfSatisfying(
                            BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED))
                    .hasMessageContaining("read from snapshot")
                    .hasMessageNotContaining("earliest");
        }
    }

    @Test
    void aGroupStartsFromASnapshotAcrossAResizeAndCanBeSoughtBackToOne() {
        startKeeping(3);
        changeKeys(500);
        pass(PAST_RETENTION);
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.snapshot()));
        assertThat(world.await(cluster.operator.groups().show("search")).streams())
                .allMatch(stream -> stream.lag().changes() > 0);
        world.await(cluster.operator.admin().resize("changes", 5));
        changeKeys(100);
        assertThat(copyByGroup()).isEqualTo(source);

        pass(PAST_RETENTION);
        world.await(cluster.operator.groups().seek("search", Start.snapshot()));
        assertThat(copyByGroup()).isEqualTo(source);
    }

    @Test
    void aTableThatHasLostChangesGivesNoSnapshotUntilItIsDeclaredComplete() {
        start(plan(3), 16, 2);
        changeKeys(100);
        assertThatThrownBy(this::snapshot).hasMessageContaining("--keep latest");
        pass(PAST_RETENTION);
        world.await(cluster.operator.admin().keepLatest("orders"));
        assertThatThrownBy(this::snapshot).hasMessageContaining("would be incomplete");

        source.clear();
        changeKeys(100);
        pass(PAST_RETENTION);
        assertThatThrownBy(this::snapshot).hasMessageContaining("would be incomplete");
        assertThat(ailments()).contains(Ailment.SNAPSHOT_INCOMPLETE);
        world.await(cluster.operator.admin().declareComplete("orders"));
        await(() -> !ailments().contains(Ailment.SNAPSHOT_INCOMPLETE));
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aTableWithAllItsChangesCanBeginToKeepValuesAndCanGiveThemUp() {
        start(plan(3), 16, 2);
        changeKeys(500);
        world.await(cluster.operator.admin().keepLatest("orders"));
        pass(PAST_RETENTION);
        assertThat(snapshot()).isEqualTo(source);

        world.await(cluster.operator.admin().discardLatest("orders"));
        await(() -> cluster.nodes.stream()
                .allMatch(node -> node.host.disk().list("latest.").isEmpty()));
        assertRefused(ErrorCode.CONFLICT, this::snapshot);
        world.await(cluster.operator.admin().keepLatest("orders"));
        assertThatThrownBy(this::snapshot).hasMessageContaining("would be incomplete");
    }

    @Test
    void aDroppedTablesValuesLeaveEveryDisk() {
        startKeeping(3);
        changeKeys(500);
        assertThat(snapshot()).isEqualTo(source);

        world.await(cluster.operator.admin().dropFeed("changes"));
        world.await(
                cluster.operator.admin().previewDropTable("orders").thenCompose(cluster.operator.admin()::dropTable));

        await(() -> cluster.nodes.stream()
                .allMatch(node -> node.host.disk().list("latest.").isEmpty()));
    }

    @Test
    void aDeletedKeysValuesLeaveEveryDiskThoughASnapshotHadThem() {
        startKeeping(3);
        changeKeys(2_000);
        save("customer");
        pass(PAST_RETENTION);
        assertThat(snapshot()).containsKey("customer");
        assertThat(cluster.nodes).allMatch(node -> rowsOn(node) == source.size() + 1);

        writer.write(orders, "customer", null);
        pass(PAST_RETENTION);

        assertThat(cluster.nodes).allSatisfy(node -> {
            assertThat(rowsOn(node)).isEqualTo(source.size());
            assertThat(filesOn(node))
                    .containsExactlyInAnyOrderElementsOf(listedOn(node).stream()
                            .map(file -> file.name().finished())
                            .toList());
        });
    }

    @Test
    void replicasThatAreDamagedInDifferentPagesMendEachOtherUnread() throws IOException {
        startKeeping(3);
        for (int key = 0; key < 300; key++) {
            put("large" + key, world.noise(1_000));
        }
        pass(PAST_RETENTION);
        ValueFile file = Collections.max(listedOn(node(0)), Comparator.comparingLong(ValueFile::bytes));
        for (SimNode node : cluster.nodes) {
            node.host.disk().flipBit(file.name().finished(), node.id() * 17_000L);
        }

        await(() -> cluster.nodes.stream().allMatch(node -> node.counter("latest_repairs_total") == 1));
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aReplicaOnAnEmptyDiskHasNotCaughtUpBeforeItHasTheValues() {
        startKeeping(3);
        changeKeys(500);
        pass(PAST_RETENTION);

        for (SimNode node : cluster.nodes) {
            node.host.crash();
            node.host.disk().wipe();
            node.restart();
            awaitHealth();
            assertThat(filesOn(node)).isNotEmpty().hasSameSizeAs(listedOn(node));
        }

        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void theValuesFollowTheirShardsToOtherNodes() {
        startKeeping(3);
        changeKeys(500);
        pass(PAST_RETENTION);
        IntStream.range(0, 3).forEach(added -> cluster.addNode());
        pass(3);
        for (int id = 0; id < 3; id++) {
            node(id).leaving = true;
            world.await(cluster.operator.admin().remove(id));
            node(id).destroy();
        }
        SimHost host = cluster.newHost("copy");
        SimSnapshotReader reader =
                new SimSnapshotReader(cluster, host, cluster.client(host), View.of(changes, View.WHOLE_FEED));

        reader.finish();
        await(reader::isFinished);
        reader.verify();
    }

    @Test
    void aShardThatHasLostAListedFileOnEveryReplicaRefusesSnapshots() {
        startKeeping(3);
        changeKeys(500);
        pass(PAST_RETENTION);
        String lost = filesOn(node(0)).get(0);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.disk().delete(lost);
            assertThatCode(node.host.disk()::syncFolder).doesNotThrowAnyException();
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        await(() -> SnapshotReaders.areAllCopied(cluster));

        assertThatThrownBy(this::snapshot).hasMessageContaining("would be incomplete");
    }

    @Test
    void theValuesFollowASplitAndAMergeAndTheEndedShardsAreRetired() {
        startKeeping(5);
        changeKeys(500);
        pass(PAST_RETENTION);
        List<Change> rows = read(fromSnapshot());
        long slots = Table.SLOTS_PER_SHARD;

        moveRanges(
                List.of(0),
                new RangeMove.Successor(0, slots / 3, List.of(2, 3, 4)),
                new RangeMove.Successor(slots / 3, slots, List.of(0, 1, 4)));
        moveRanges(List.of(3, 1), new RangeMove.Successor(slots / 3, 2 * slots, List.of(1, 2, 3)));

        assertThat(read(ReadOptions.feed("changes")
                        .from(Start.after(rows.get(0).cursor()))
                        .untilNow()))
                .isEqualTo(rows.subList(1, rows.size()));
        changeKeys(100);
        assertThat(snapshot()).isEqualTo(source);
        pass(PAST_RETENTION + 12);
        assertThat(cluster.nodes)
                .flatMap(LatestValuesTest::filesOn)
                .map(name -> requireNonNull(ValueFile.Name.parse(name)).shard())
                .containsOnly(2, 4);
        pass(800);
        assertThat(node(0).node().context().catalog().shardMap().ranges()).hasSize(2);
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aSnapshotOutlastsAShardThatEndedWithoutAChange() {
        start(3, 1, 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        changeKeys(100);
        List<Change> rows = read(fromSnapshot());

        for (int shard = 0; shard < 2; shard++) {
            moveRanges(List.of(shard), new RangeMove.Successor(0, Table.SLOTS_PER_SHARD, List.of(0, 1, 2)));
        }
        pass(40);

        assertThat(read(ReadOptions.feed("changes")
                        .from(Start.after(rows.get(0).cursor()))
                        .untilNow()))
                .isEqualTo(rows.subList(1, rows.size()));
    }

    @Test
    void aTableCanBeginToKeepValuesAfterItsPartitionsHaveMoved() {
        start(plan(3), 16, 2);
        changeKeys(300);
        moveRanges(List.of(0, 1), new RangeMove.Successor(0, 2 * Table.SLOTS_PER_SHARD, List.of(0, 1, 2)));
        changeKeys(100);
        world.await(cluster.operator.admin().keepLatest("orders"));
        pass(2 * PAST_RETENTION);

        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aSnapshotThatARestoreHasLostIsUnsafeAlsoBetweenTheEndsOfMergedShards() {
        startKeeping(3);
        changeKeys(200);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof MoveProtocol.EndShard end && end.shard() == 1)) {
                wire.accept(envelope, 0);
            }
        });
        RangeMoves.start(
                cluster,
                List.of(0, 1),
                List.of(new RangeMove.Successor(0, 2 * Table.SLOTS_PER_SHARD, List.of(0, 1, 2))));
        await(() -> SimCluster.shardOn(leaderOf(0), 0).span().hasEndedInLog());
        pass(1);
        var copies = cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        network.intercept((from, to, envelope, wire) -> wire.accept(envelope, 0));
        await(() -> RangeMoves.areDone(cluster));
        Cursor start;
        int endedFirst = orders.partitionOf(Bytes.utf8(keyIn(0)));
        try (Reader reader = world.await(cluster.operator.openReader(
                ReadOptions.feed("orders").partition(endedFirst).from(Start.snapshot())))) {
            start = reader.start().get(0);
        }

        restore(copies, Duration.ZERO);
        await(() -> RangeMoves.areDone(cluster));
        List<ShardRange> ended = SimCluster.shardOn(leaderOf(2), 2).span().predecessors();
        assertThat(start.position().stamp())
                .isBetween(ended.get(0).until(), ended.get(1).until());

        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("orders")
                        .partition(endedFirst)
                        .from(Start.after(start))
                        .untilNow()));
        assertThat(snapshot()).isEqualTo(source);
    }

    /** Its flow passes a shard that has no more rows and fails in the next, each time before the leaders have judged the cursor. */
    @Test
    void aSnapshotOfWhichOneShardHasLostItsPartIsRefusedThoughLeadersAreSlowToJudge() {
        start(new Plan(6, 2, Policy.DEFAULT, SMALL), 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
        int lost = orders.foundingShardOf(orders.partitions() - 1);
        put(keyIn(lost), "value");
        put(keyIn(1 - lost), "value");
        SimNode survivor = followerOf(lost);
        pass(1);
        survivor.host.kill();
        pass(2);
        Cursor row = read(ReadOptions.feed("orders")
                        .wholeFeed()
                        .from(Start.snapshot())
                        .untilNow())
                .get(0)
                .cursor();
        cluster.replicasOf(lost).forEach(node -> node.host.kill());
        survivor.restart();
        pass(4);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
        pass(4);

        network.intercept((from, to, envelope, wire) ->
                wire.accept(envelope, envelope.message() instanceof MoveProtocol.ReadCursorEpoch ? 300_000 : 0));

        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("orders").from(Start.after(row)).untilNow()));
    }

    @Test
    void aShardWhoseNewFilesAreLostGoesOnFromAReplicasEarlierOnes() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(100)), SMALL), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        changeKeys(500);
        pass(150);
        SimNode behind = followerOf(0);
        List<String> earlier = filesOn(behind);
        behind.host.kill();
        changeKeys(3_000);
        pass(5);
        assertThat(filesOn(leaderOf(0))).doesNotContainAnyElementsOf(earlier);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            if (node != behind) {
                filesOn(node).forEach(node.host.disk()::delete);
                assertThatCode(node.host.disk()::syncFolder).doesNotThrowAnyException();
            }
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aRewriteWaitsForRoomAndTheDoctorSaysSo() {
        startKeeping(3);
        for (int key = 0; key < 600; key++) {
            put("large" + key, world.noise(10_000));
        }
        pass(PAST_RETENTION);
        writer.write(orders, "large0", null);
        source.remove("large0");
        pass(1);
        cluster.nodes.forEach(node -> node.host.disk().fill(1 << 20));
        pass(60 + PAST_RETENTION);
        assertThat(ailments()).contains(Ailment.COMPACTION_STALLED);

        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        await(() -> rowsOn(node(0)) == source.size() && !ailments().contains(Ailment.COMPACTION_STALLED));
    }

    @Test
    void aRecordWithoutAKeyRefusesTheSnapshotOnEveryStreamBeforeAnyRow() {
        startKeeping(3);

        awaitHealth();
        changeKeys(200);
        List<Change> earlier = read(fromSnapshot());
        var kafka = new SimKafkaClient(cluster, cluster.newHost("debezium"));
        assertThat(world.await(kafka.produceWithoutKey("orders")).errorCode()).isZero();
        assertThat(read(ReadOptions.feed("changes").streams(0).untilNow())).allMatch(Change::hasKey);

        for (int stream : List.of(0, 1)) {
            assertThatThrownBy(() -> awaitFirstRow(fromSnapshot().streams(stream)))
                    .hasMessageContaining("record without a key");
        }
        List<Change> resumed = read(ReadOptions.feed("changes")
                .from(Start.after(earlier.get(0).cursor()))
                .untilNow());
        assertThat(resumed.subList(0, resumed.size() - 1)).isEqualTo(earlier.subList(1, earlier.size()));
        assertThat(resumed.get(resumed.size() - 1).hasKey()).isFalse();

        world.await(cluster.operator.admin().declareComplete("orders"));
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void filesThatAreFlushedDuringAMergeAreMergedBesideIt() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(RETENTION_SECONDS)), SMALL), 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
        changeKeys(1_000);
        SimNode leader = leaderOf(0);
        network.intercept((from, to, envelope, wire) -> {
            var merge =
                    requireNonNull(leader.node().shards().get(0)).registers().get("latest/" + orders.id() + "/merge");
            boolean isOfMerge = merge != null
                    && envelope.message() instanceof CompactionProtocol.CopyValueFile copy
                    && copy.file().name().claim() == merge.stamp();
            if (!isOfMerge) {
                wire.accept(envelope, 0);
            }
        });
        changeKeys(20_000);
        pass(2);

        assertThat(listedOn(leader)).hasSizeLessThan(20);
        assertThat(snapshot()).isEqualTo(source);
        network.intercept((from, to, envelope, wire) -> wire.accept(envelope, 0));
        pass(2 * PAST_RETENTION);
        assertThat(listedOn(leader)).hasSize(1);
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aSnapshotOfAnIdleTableOutlastsTheShorterRetentionOfItsNeighbour() {
        startKeeping(3);
        changeKeys(200);
        pass(PAST_RETENTION);
        List<Change> rows = read(fromSnapshot());

        writeClicks();
        put("key0", "later");
        assertThat(snapshot()).isEqualTo(source);

        assertThat(read(ReadOptions.feed("changes")
                        .from(Start.after(rows.get(0).cursor()))
                        .untilNow()))
                .startsWith(rows.subList(1, rows.size()).toArray(Change[]::new));
    }

    @Test
    void aSnapshotThatARestoreHasLostIsUnsafeThoughAllHistoryAroundItIsTrimmed() {
        startKeeping(3);
        changeKeys(200);
        pass(PAST_RETENTION);
        var copies = backUp();
        Cursor start;
        try (Reader reader = world.await(cluster.operator.openReader(fromSnapshot()))) {
            start = reader.start().get(0);
        }

        restore(copies, Duration.ZERO);
        world.await(cluster.operator
                .admin()
                .previewSettings(Duration.ofSeconds(RETENTION_SECONDS), 0L, null)
                .thenCompose(cluster.operator.admin()::changeSettings));
        writeClicks();
        await(() -> requireNonNull(leaderOf(0).node().shards().get(0))
                        .logs()
                        .history()
                        .trims()
                        .of(orders.id())
                > start.position().stamp());

        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("changes").from(Start.after(start)).untilNow()));
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void aGroupThatARestoreMayHaveLostGetsNoNewSnapshotUntilNewGroupsAreAccepted() {
        startKeeping(3);
        changeKeys(200);
        var copies = backUp();
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.snapshot()));

        restore(copies, Duration.ZERO);

        assertThatThrownBy(
                        () -> world.await(cluster.operator.groups().checkpoints("search", "changes", Start.snapshot())))
                .hasMessageContaining("accept-new");
        world.await(cluster.operator.admin().acceptNewGroups());
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.snapshot()));
        assertThat(copyByGroup()).isEqualTo(source);
    }

    @Test
    void theLargestValuesAreKeptAndRead() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(RETENTION_SECONDS)), SMALL), 1, 1);
        world.await(cluster.operator.admin().keepingLatest().createTable("blobs", 1));
        NamedWriter blobs = world.await(cluster.operator.openNamedWriter("blobs"));
        List<Bytes> values = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            byte[] value = new byte[Limits.NAMED_VALUE_BYTES];
            world.random().nextBytes(value);
            values.add(Bytes.of(value));
            blobs.put("blobs", Bytes.utf8("key" + i), values.get(i), Bytes.utf8("" + i));
            world.await(blobs.flush());
        }

        pass(PAST_RETENTION);

        assertThat(read(ReadOptions.feed("blobs").untilNow())).isEmpty();
        assertThat(read(ReadOptions.feed("blobs").from(Start.snapshot()).untilNow()))
                .extracting(row -> requireNonNull(row.value()).checksum())
                .isEqualTo(values.stream().map(Bytes::checksum).toList());
    }

    @Test
    void aShorterRetentionFreesFullDisksOfWhatIsCompactedThoughTheLastFileIsNot() {
        start(new Plan(3, 1, keeping(Duration.ofDays(1)), SMALL), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        changeKeys(4_000);
        pass(5);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof CompactionProtocol.CopyValueFile)) {
                wire.accept(envelope, 0);
            }
        });
        changeKeys(600);
        pass(2);
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(2);
        network.intercept((from, to, envelope, wire) -> wire.accept(envelope, 0));
        long stored = node(0).counter("history_stored_bytes");

        world.await(cluster.operator
                .admin()
                .previewSettings(Duration.ofSeconds(1), 0L, null)
                .thenCompose(cluster.operator.admin()::changeSettings));

        await(() -> node(0).counter("history_stored_bytes") < stored / 2);
        cluster.nodes.forEach(node -> node.host.disk().makeRoom());
        assertThat(snapshot()).isEqualTo(source);
    }

    @Test
    void anIdleTableWritesNothing() {
        startKeeping(3);
        changeKeys(500);
        assertThat(snapshot()).isEqualTo(source);
        pass(3 * PAST_RETENTION);
        long written = node(0).host.disk().bytesWritten();

        pass(PAST_RETENTION);
        assertThat(node(0).host.disk().bytesWritten()).isEqualTo(written);
    }

    /** Has the shards trim a neighbour of {@code orders}. */
    private void writeClicks() {
        world.await(cluster.operator
                .admin()
                .keeping(TableRetention.of(Duration.ofMillis(500)))
                .createTable("clicks", 16, "", 1));
        for (int i = 0; i < 50; i++) {
            world.await(cluster.operator.writer().put("clicks", "key" + i, "click"));
            world.runFor(Duration.ofMillis(100));
        }
    }

    private void moveRanges(List<Integer> ending, RangeMove.Successor... successors) {
        RangeMoves.start(cluster, ending, List.of(successors));
        await(() -> RangeMoves.areDone(cluster));
    }

    private List<Ailment> ailments() {
        return world.await(cluster.operator.call(new MonitorProtocol.Diagnose())).findings().stream()
                .map(MonitorProtocol.Finding::ailment)
                .toList();
    }

    private static Plan plan(int nodes) {
        return new Plan(nodes, 2, keeping(Duration.ofSeconds(RETENTION_SECONDS)), SMALL);
    }

    private void startKeeping(int nodes) {
        start(plan(nodes), 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
    }

    private void changeKeys(int changeCount) {
        for (int i = 0; i < changeCount; i++) {
            String key = "key" + world.random().nextInt(200);
            if (world.random().nextInt(5) == 0) {
                writer.write(orders, key, null);
                source.remove(key);
            } else {
                put(key, world.noise(30));
            }
            if (i % 50 == 49) {
                world.runUntil(writer::isDone);
            }
        }
        world.runUntil(writer::isDone);
    }

    private void put(String key, String filler) {
        source.put(
                key, requireNonNull(writer.write(orders, key, filler).value()).text());
    }

    private void awaitFirstRow(ReadOptions options) {
        try (Reader reader = world.await(cluster.operator.openReader(options))) {
            await(() -> {
                Batch batch = reader.poll();
                return batch != null && !batch.changes().isEmpty();
            });
        }
    }

    private static ReadOptions fromSnapshot() {
        return ReadOptions.feed("changes").from(Start.snapshot()).untilNow();
    }

    /** Fails if a key comes twice, or without a value. */
    private Map<String, String> snapshot() {
        return read(fromSnapshot()).stream()
                .collect(Collectors.toMap(Change::keyText, row -> requireNonNull(row.valueText())));
    }

    private Map<String, String> copyByGroup() {
        Map<String, String> copy = new TreeMap<>();
        GroupWorker worker = world.await(
                cluster.operator.joinAsync(GroupOptions.of("search", "changes").untilNow()));
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                batch.forEach(change -> copy.compute(change.keyText(), (key, old) -> change.valueText()));
            }
            return worker.isFinished();
        });
        world.await(worker.leave());
        return copy;
    }

    private static List<String> filesOn(SimNode node) {
        return node.host.disk().list("latest.").stream()
                .filter(name -> ValueFile.Name.parse(name) != null)
                .toList();
    }

    private static long rowsOn(SimNode node) {
        return listedOn(node).stream().mapToLong(ValueFile::rows).sum();
    }

    private static List<ValueFile> listedOn(SimNode node) {
        return Compaction.listedIn(node.node().shards());
    }
}
