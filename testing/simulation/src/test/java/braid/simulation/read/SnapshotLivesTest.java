package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.catalog.RangeMove.Successor;
import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.compaction.Compaction;
import braid.config.NodeConfig.Policy;
import braid.latest.ValueFile;
import braid.model.Table;
import braid.protocol.TableProtocol.ListKeptTables;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What a snapshot waits for, and what it keeps on the disks. */
final class SnapshotLivesTest extends Story {
    private static final int RETENTION_SECONDS = 8;
    private static final Policy BRIEFLY = keeping(Duration.ofSeconds(RETENTION_SECONDS));

    @Test
    void aReplacedValueLeavesTheDisksWithItsRetention() {
        start(new Plan(3, 1, BRIEFLY, SMALL), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(2_000, i -> "key" + i);
        pass(3 * RETENTION_SECONDS);

        save("key0");
        pass(2 * RETENTION_SECONDS);

        assertThat(rowsOn(node(0))).isEqualTo(2_000);
    }

    @Test
    void aValueThatOnlyASnapshotNeededLeavesWhenThatExpires() {
        start(new Plan(3, 1, BRIEFLY, SMALL), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(20, i -> "key" + i);
        read(snapshotOf("orders"));

        save(40, i -> "key" + i);
        pass(3 * RETENTION_SECONDS);

        assertThat(rowsOn(node(0))).isEqualTo(40);
    }

    @Test
    void aSnapshotKeepsAtMostOneMoreValueOfEachKey() {
        start(3, 1, 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(10, i -> "key" + i);
        startLoad(i -> "key" + i % 10);
        List<List<Change>> snapshots = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            snapshots.add(read(snapshotOf("orders")).subList(0, 10));
            pass(3);
        }
        stopLoad();

        // Files are merged before they are twice the size of the oldest.
        assertThat(rowsOn(node(0))).isLessThanOrEqualTo(2L * 10 * (snapshots.size() + 1));
        for (List<Change> rows : snapshots) {
            assertThat(read(ReadOptions.feed("orders")
                                    .from(Start.after(rows.get(0).cursor()))
                                    .untilNow())
                            .subList(0, 9))
                    .isEqualTo(rows.subList(1, 10));
        }
    }

    @ExpectedToFail
    void finishedSnapshotsLeaveTheValuesWithinTwiceTheirSize() {
        start(3, 1, 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        for (int i = 0; i < 10; i++) {
            save(10, key -> "key" + key);
            read(snapshotOf("orders"));
        }
        pass(60);

        assertThat(rowsOn(node(0))).as(ExpectedToFail.SYMPTOM).isLessThanOrEqualTo(20);
    }

    @Test
    void aGroupThatBeganAtASnapshotOutlivesTheValuesAndAResize() {
        start(3, 2, 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(20, i -> "key" + i);
        world.await(cluster.operator.groups().checkpoints("search", "changes", Start.snapshot()));
        assertThat(countByGroup()).isEqualTo(20);
        world.await(cluster.operator.admin().discardLatest("orders"));
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        world.await(cluster.operator.admin().resize("changes", 4));
        save(50, i -> "key" + i);

        assertThat(countByGroup()).isEqualTo(50);
    }

    @Test
    void aShardWithoutAMajorityStallsNoSnapshotOfAnotherStream() {
        startWithStock();
        List<Change> rows = read(snapshotOf("stock").streams(0));

        loseTheSecondShard();

        assertThat(read(snapshotOf("stock").streams(0))).hasSameSizeAs(rows).isNotEmpty();
        restartTheDead();
    }

    @Test
    void aRowsCursorNeedsNoOtherShardThoughTheTableMayHaveRecordsWithoutKeys() {
        start(new Plan(6, 2, Policy.DEFAULT, SMALL), 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(50, i -> "key" + i);
        List<Change> rows = read(snapshotOf("changes").streams(0));
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        loseTheSecondShard();

        assertThat(read(ReadOptions.feed("changes")
                        .from(Start.after(rows.get(0).cursor()))
                        .untilNow()))
                .isEqualTo(rows.subList(1, rows.size()));
        restartTheDead();
    }

    @Test
    void theFirstRecordWithoutAKeyReachesTheSnapshotsOfAllStreams() {
        startWithStock();
        read(snapshotOf("stock"));

        writeWithoutKey("stock");

        for (int stream : List.of(0, 1)) {
            assertThatThrownBy(() -> read(snapshotOf("stock").streams(stream)))
                    .hasMessageContaining("record without a key");
        }
    }

    @Test
    void anAcceptanceCoversTheRecordsWithoutKeysBeforeItAndNoLaterOne() {
        startWithStock();
        writeWithoutKey("stock");

        world.await(cluster.operator.admin().declareComplete("stock"));
        assertThat(read(snapshotOf("stock"))).hasSize(50);

        writeWithoutKey("stock");
        assertThatThrownBy(() -> read(snapshotOf("stock"))).hasMessageContaining("record without a key");
    }

    @Test
    void aStreamsSnapshotNeedsNoCatalog() {
        start(new Plan(6, 1, Policy.DEFAULT, SMALL), 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(50, i -> "key" + i);
        List<Change> rows = read(snapshotOf("changes").streams(0));

        cluster.replicasOf(Catalog.SHARD).subList(0, 2).forEach(node -> node.host.kill());
        pass(3);

        assertThat(read(snapshotOf("changes").streams(0))).hasSameSizeAs(rows);
        restartTheDead();
    }

    @Test
    void anAcceptedLossBringsNoDeletedKeyBack() {
        start(new Plan(3, 1, BRIEFLY, SMALL), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save("gone");
        pass(2 * RETENTION_SECONDS);
        SimNode behind = followerOf(0);
        behind.host.kill();
        writer.write(orders, "gone", null);
        save("kept");
        pass(2 * RETENTION_SECONDS);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            if (node != behind) {
                node.host.disk().list("latest.").forEach(node.host.disk()::delete);
                assertThatCode(node.host.disk()::syncFolder).doesNotThrowAnyException();
            }
        }
        restartTheDead();
        assertThatThrownBy(() -> read(snapshotOf("orders"))).hasMessageContaining("would be incomplete");

        save("kept");
        world.await(cluster.operator.admin().declareComplete("orders"));

        assertThat(read(snapshotOf("orders"))).extracting(Change::keyText).containsExactly("kept");
    }

    @Test
    void aSnapshotOfAQuietTableOutlivesMovesUntilALaterChangeIsTrimmed() {
        start(new Plan(3, 1, BRIEFLY, SMALL), 16, 1);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(100, i -> "key" + i);
        List<Change> rows = read(snapshotOf("orders"));
        Function<Change, String> text = row -> row.cursor().position() + row.keyText() + row.valueText();
        String[] others = rows.stream().skip(1).map(text).toArray(String[]::new);
        Supplier<List<Change>> rest = () -> read(ReadOptions.feed("orders")
                .from(Start.after(rows.get(0).cursor()))
                .untilNow());
        long slots = Table.SLOTS_PER_SHARD;
        List<Integer> nodes = List.of(0, 1, 2);

        move(List.of(0), new Successor(0, slots / 3, nodes), new Successor(slots / 3, slots, nodes));
        pass(5 * RETENTION_SECONDS);
        assertThat(rest.get()).map(text).containsExactly(others);
        move(List.of(1, 2), new Successor(0, slots, nodes));
        pass(1_600);
        assertThat(node(0).node().context().catalog().shardMap().ranges()).hasSize(1);
        assertThat(rest.get()).map(text).containsExactly(others);

        save(300, i -> "key" + i % 100);
        pass(3);
        assertThat(rest.get()).map(text).startsWith(others);
        pass(3 * RETENTION_SECONDS);
        assertThatThrownBy(rest::get).hasMessageContaining("retention has removed later changes");
    }

    @Test
    void aCatalogThatHasLostTheRequestLearnsAgainThatValuesAreKept() {
        start(new Plan(6, 1, BRIEFLY, SMALL), 16, 1);
        SimNode survivor = followerOf(Catalog.SHARD);
        List<SimNode> lost = cluster.replicasOf(Catalog.SHARD).stream()
                .filter(node -> node != survivor)
                .toList();
        survivor.host.kill();
        world.await(cluster.operator.admin().keepLatest("orders"));
        save("ada");
        assertThat(read(snapshotOf("orders"))).hasSize(1);
        cluster.nodes.forEach(node -> node.host.kill());
        lost.forEach(node -> node.host.disk().wipe());
        survivor.restart();
        pass(4);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), Catalog.SHARD));

        restartTheDead();
        pass(5);

        assertThat(world.await(cluster.operator.call(new ListKeptTables(List.of("orders"))))
                        .tables())
                .containsExactly("orders");
        assertThat(read(snapshotOf("orders"))).hasSize(1);
    }

    private void move(List<Integer> ending, Successor... successors) {
        RangeMoves.start(cluster, ending, List.of(successors));
        await(() -> RangeMoves.areDone(cluster));
    }

    @ExpectedToFail
    void aNewSnapshotNeedsNoOtherShardThoughTheTableMayHaveRecordsWithoutKeys() {
        start(new Plan(6, 2, Policy.DEFAULT, SMALL), 16, 2);
        world.await(cluster.operator.admin().keepLatest("orders"));
        save(50, i -> "key" + i);
        loseTheSecondShard();

        List<Change> rows = new ArrayList<>();
        try (Reader reader =
                world.await(cluster.operator.openReader(snapshotOf("changes").streams(0)))) {
            for (int second = 0; second < 10; second++) {
                pass(1);
                Optional.ofNullable(reader.poll()).ifPresent(batch -> rows.addAll(batch.changes()));
            }
        }
        restartTheDead();

        assertThat(rows).as(ExpectedToFail.SYMPTOM).isNotEmpty();
    }

    @ExpectedToFail
    void aNewSnapshotNeedsNeitherTheCatalogNorTheShardsThatAreDownWithIt() {
        startWithStock();
        cluster.replicasOf(Catalog.SHARD).subList(0, 2).forEach(node -> node.host.kill());
        pass(3);

        List<Change> rows = new ArrayList<>();
        try (Reader reader =
                world.await(cluster.operator.openReader(snapshotOf("stock").streams(1)))) {
            for (int second = 0; second < 10; second++) {
                pass(1);
                Optional.ofNullable(reader.poll()).ifPresent(batch -> rows.addAll(batch.changes()));
            }
        }
        restartTheDead();

        assertThat(rows).as(ExpectedToFail.SYMPTOM).isNotEmpty();
    }

    private void startWithStock() {
        start(new Plan(6, 2, Policy.DEFAULT, SMALL), 16, 2);
        world.await(cluster.operator.admin().keepingLatest().createTable("stock", 16, "", 2));
        for (int i = 0; i < 50; i++) {
            world.await(cluster.operator.writer().put("stock", "key" + i, "value"));
        }
    }

    private void writeWithoutKey(String table) {
        var kafka = new SimKafkaClient(cluster, cluster.operatorHost);
        assertThat(world.await(kafka.produceWithoutKey(table)).errorCode()).isZero();
    }

    private void loseTheSecondShard() {
        cluster.replicasOf(1).subList(0, 2).forEach(node -> node.host.kill());
        pass(3);
    }

    private void restartTheDead() {
        cluster.nodes.stream().filter(node -> !node.isRunning()).forEach(SimNode::restart);
        awaitHealth();
    }

    private int countByGroup() {
        int[] count = {0};
        GroupWorker worker = world.await(
                cluster.operator.joinAsync(GroupOptions.of("search", "changes").untilNow()));
        await(() -> {
            for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                count[0] += batch.changes().size();
            }
            return worker.isFinished();
        });
        world.await(worker.leave());
        return count[0];
    }

    private static ReadOptions snapshotOf(String feed) {
        return ReadOptions.feed(feed).from(Start.snapshot()).untilNow();
    }

    private static long rowsOn(SimNode node) {
        return Compaction.listedIn(node.node().shards()).stream()
                .mapToLong(ValueFile::rows)
                .sum();
    }
}
