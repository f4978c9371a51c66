package braid.recovery.forced;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.catalog.Catalog;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.recovery.RecoveryProtocol;
import braid.recovery.ReturningNodes;
import braid.testing.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog is recovered from the copy of node 0, which has missed something that shards and clients remember. */
class LostFactsTest {
    private static final int[] ALL = {0, 1, 2, 3, 4, 5};

    private final TestCluster cluster = TestCluster.of(6);
    private final Admin admin = cluster.admin;
    private final Feed orders = cluster.await(admin.createTable("orders", 48, "", 1));
    private final List<String> keys = new ArrayList<>(cluster.write("orders", "first", 100));

    LostFactsTest() {
        createFeed("changes");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void streamsGoOnInTheLayoutFromBeforeTheLostMoves(int moves) {
        missFromNow();
        IntStream.range(0, moves).forEach(move -> resize("changes", 5 + move));
        write("second");
        Cursor ofLostLayout = lastCursorOf(0);

        recoverFromOldCopy();
        write("third");

        assertThat(readStreams("changes", 4)).containsExactlyInAnyOrderElementsOf(keys);
        assertUnsafe(() -> cluster.read(ReadOptions.feed("changes").streams(0).from(Start.after(ofLostLayout))));
        resize("changes", 8);
        write("fourth");
        assertThat(readStreams("changes", 8)).containsExactlyInAnyOrderElementsOf(keys);
        assertUnsafe(() -> cluster.read(ReadOptions.feed("changes").streams(0).from(Start.after(ofLostLayout))));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void aGroupThatHasPassedALostMoveIsToldAndCanBeMovedBack(int streams) {
        missFromNow();
        resize("changes", streams);
        write("second");
        work();

        recoverFromOldCopy();
        write("third");

        assertUnsafe(this::work);
        cluster.runFor(60_000);
        assertThat(cluster.await(cluster.client.groups().show("team")).streams())
                .isNotEmpty();
        cluster.await(cluster.client.groups().seek("team", Start.earliest()));
        work();
    }

    @Test
    void theGroupOfALostFeedStaysToRefuseItsWorkersButThatOfADroppedOneGoes() {
        cluster.await(cluster.client.groups().checkpoint("old", "changes", 0, Start.earliest()));
        missFromNow();
        createFeed("lost");
        cluster.await(cluster.client.groups().checkpoint("team", "lost", 0, Start.latest()));

        recoverAndGiveUpWhatWasLost();
        cluster.runFor(10_000);
        createFeed("lost");
        createFeed("new");
        cluster.await(cluster.client.groups().checkpoint("new", "new", 0, Start.latest()));
        cluster.await(admin.dropFeed("changes"));
        cluster.await(admin.dropFeed("new"));
        cluster.runFor(10_000);

        assertThatThrownBy(() -> cluster.await(cluster.client.groups().checkpoint("team", "lost", 0, Start.latest())))
                .hasMessageContaining("belongs to another feed");
        assertThat(cluster.await(cluster.client.groups().list())).hasSize(1);
    }

    @Test
    void aFeedWhoseDropWasLostCanBeReadAndMoved() {
        resize("changes", 6);
        missFromNow();
        cluster.await(admin.dropFeed("changes"));
        cluster.runFor(6_000);

        recoverFromOldCopy();
        write("second");

        assertThat(readStreams("changes", 6)).containsExactlyInAnyOrderElementsOf(keys);
        resize("changes", 8);
        assertThat(readStreams("changes", 8)).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aNewFeedIsNotTakenForOneThatALostHistoryHasDropped() {
        missFromNow();
        // Each recovery makes the ids leap.
        for (int round = 0; round < 3; round++) {
            List<Integer> missing = cluster.copy(1).replicasOf(Catalog.SHARD).stream()
                    .filter(node -> node != 0)
                    .skip(1)
                    .toList();
            missing.forEach(cluster::kill);
            cluster.runFor(4_000);
            cluster.await(ForcedRecovery.ofShard(admin, Catalog.SHARD));
            missing.forEach(cluster::start);
            cluster.runFor(15_000);
            createFeed("lost" + round);
        }
        resize("lost2", 8);
        cluster.await(admin.dropFeed("lost2"));
        cluster.runFor(6_000);

        recoverAndGiveUpWhatWasLost();
        cluster.runFor(6_000);
        createFeed("new");

        assertThat(readStreams("new", 4)).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void aTableWithTheNameOfALostOneRefusesItsOffsets() {
        missFromNow();
        Feed lost = cluster.await(admin.createTable("stock", 48, "", 1));
        write("stock", "lost");
        long offset = endOffsetOf(lost);

        recoverAndGiveUpWhatWasLost();
        Feed stock = cluster.await(admin.createTable("stock", 48, "", 1));
        write("stock", "new");

        assertUnsafe(() -> Numbering.of(endOf(stock)).positionOf(offset));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetsStayAsALostRecordOfARestoreHasMadeThem(boolean shardsKeepRunning) {
        cluster.kill(ALL);
        List<SimDisk.Image> backup = IntStream.of(ALL)
                .mapToObj(node -> cluster.host(node).disk().copy())
                .toList();
        start(ALL);
        write("lost");
        long lost = endOffsetOf(orders);
        cluster.kill(ALL);
        IntStream.of(ALL).forEach(node -> cluster.host(node).disk().restore(backup.get(node)));
        start(ALL);
        missTheRecordOfARestore();
        write("second");
        long end = endOffsetOf(orders);

        if (shardsKeepRunning) {
            recoverBesideRunningShards();
            start(1, 2);
        } else {
            recoverFromOldCopy();
        }

        assertThat(endOffsetOf(orders)).isEqualTo(end);
        assertUnsafe(() -> Numbering.of(endOf(orders)).positionOf(lost));
    }

    @Test
    void aRunningShardServesNobodyUntilTheCatalogHasItsRecordBack() {
        cluster.kill(ALL);
        start(ALL);
        missTheRecordOfARestore();
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof RecoveryProtocol.FoundRecoveries)) {
                forward.accept(envelope, 0);
            }
        });

        recoverBesideRunningShards();
        cluster.world.runUntil(() -> cluster.copy(3).epoch() != 0);
        cluster.runFor(10);
        assertThat(cluster.node(3).shards().held()).hasSize(6);

        start(1, 2);
        assertThat(cluster.node(3).shards().held()).isEmpty();
        write("second");
    }

    @Test
    void offsetsStayAsALostRecordOfAShardsRecoveryHasMadeThem() {
        missFromNow();
        cluster.kill(3, 4);
        IntStream.of(3, 4).forEach(cluster::wipe);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(admin));
        IntStream.of(3, 4).forEach(cluster::start);
        cluster.runFor(15_000);
        write("second");
        Offset before = endOf(orders);

        recoverFromOldCopy();

        Offset after = endOf(orders);
        assertThat(after.eras()).isNotEmpty().isEqualTo(before.eras());
        assertThat(after.changes()).isEqualTo(before.changes());
    }

    @Test
    void aShardGivesBackTheLostRecordsOfOthersWhichItsClientsHaveCounted() {
        missFromNow();
        cluster.kill(3, 4);
        cluster.runFor(4_000);
        cluster.await(ForcedRecovery.ofAll(admin));
        cluster.runFor(1_000);
        List<Catalog.Recovery> lost = cluster.copy(1).recoveries();
        cluster.kill(1, 2, 5);

        recoverOnNodeZero();
        IntStream.of(1, 2).forEach(cluster::start);
        cluster.runFor(15_000);

        assertThat(lost).isNotEmpty();
        assertThat(cluster.copy(0).recoveries()).containsSubsequence(lost);
    }

    @Test
    void aLostRemovalOfANodeCanBeRepeated() {
        missFromNow();
        cluster.await(admin.remove(5));
        write("second");
        cluster.kill(1, 2, 3, 4, 5);
        recoverOnNodeZero();
        IntStream.of(1, 2, 3, 4).forEach(cluster::start);

        cluster.awaitStatus(now -> now.available() && now.problems().contains("Node 5 at db5:7400 is down."));
        cluster.await(admin.remove(5));

        assertThat(cluster.awaitReady().nodes()).extracting(NodeStatus::id).containsExactly(0, 1, 2, 3, 4);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(keys);
    }

    private void missFromNow() {
        cluster.runFor(1_000);
        cluster.kill(0);
        cluster.runFor(11_000);
    }

    /** Node 0 dies just before the record is made. Had it been silent throughout, its folder would be shut out. */
    private void missTheRecordOfARestore() {
        cluster.runFor(1_000);
        cluster.kill(0);
        cluster.runFor(1_000);
        cluster.start(0); // Another node leads now.
        cluster.world.network().intercept((from, to, envelope, forward) -> {
            forward.accept(envelope, 0);
            if (from.equals("db0") && envelope.message() instanceof RecoveryProtocol.Marked) {
                cluster.host(0).pause();
            }
        });
        try (BraidClient operator = cluster.connect(1)) {
            cluster.await(operator.admin().recordRestore());
        }
        cluster.world.network().intercept(null);
        assertThat(cluster.copy(0).recoveries()).isEmpty();
        missFromNow();
    }

    private void recoverFromOldCopy() {
        cluster.kill(1, 2, 3, 4, 5);
        recoverOnNodeZero();
        start(1, 2, 3, 4, 5);
    }

    private void recoverAndGiveUpWhatWasLost() {
        int[] leftOut = cluster.copy(1).replicasOf(Catalog.SHARD).stream()
                .mapToInt(node -> node)
                .filter(node -> node != 0)
                .toArray();
        cluster.kill(1, 2, 3, 4, 5);
        recoverOnNodeZero();
        IntStream.rangeClosed(1, 5).forEach(cluster::start);
        ReturningNodes.await(cluster, leftOut);
        cluster.awaitReady();
    }

    private void recoverBesideRunningShards() {
        IntStream.of(3, 4, 5).forEach(node -> cluster.world.network().cut("db" + node, "client"));
        cluster.kill(1, 2);
        IntStream.of(3, 4, 5)
                .forEach(node -> List.of("db0", "db1", "db2")
                        .forEach(other -> cluster.world.network().cut("db" + node, other)));
        recoverOnNodeZero();
        cluster.world.network().heal();
    }

    private void recoverOnNodeZero() {
        cluster.start(0);
        cluster.runFor(4_000);
        try (BraidClient client = cluster.connect(0)) {
            cluster.await(ForcedRecovery.ofShard(client.admin(), Catalog.SHARD));
        }
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.awaitReady();
    }

    private void createFeed(String name) {
        cluster.await(admin.createFeed(name, List.of("orders"), List.of(), 4));
    }

    private void resize(String feed, int streams) {
        cluster.await(admin.reshape(feed, new Shape.Resize(streams)));
    }

    private void write(String prefix) {
        keys.addAll(write("orders", prefix));
    }

    /** A writer that has outlived a loss may be refused, so each call has its own. */
    private List<String> write(String table, String prefix) {
        try (BraidClient client = cluster.connect(ALL)) {
            List<String> more =
                    IntStream.range(0, 100).mapToObj(i -> prefix + i).toList();
            more.stream()
                    .map(key -> client.writer().put(table, key, "v"))
                    .toList()
                    .forEach(cluster::await);
            return more;
        }
    }

    private List<String> readStreams(String feed, int streams) {
        return IntStream.range(0, streams)
                .mapToObj(stream ->
                        cluster.read(ReadOptions.feed(feed).streams(stream).from(Start.earliest())))
                .flatMap(List::stream)
                .toList();
    }

    private Cursor lastCursorOf(int stream) {
        List<Cursor> cursors = new ArrayList<>();
        ReadOptions options = ReadOptions.feed("changes")
                .streams(stream)
                .from(Start.earliest())
                .untilNow();
        try (Reader reader = cluster.await(cluster.client.openReader(options))) {
            cluster.world.runUntil(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    cursors.add(batch.cursor());
                    if (batch.handOff() != null) {
                        reader.pass(stream);
                    }
                }
                return reader.isFinished();
            });
        }
        return cursors.get(cursors.size() - 1);
    }

    /** Lets a new worker of the group process every key. */
    private void work() {
        try (BraidClient client = cluster.connect(ALL)) {
            GroupWorker worker = cluster.await(
                    client.joinAsync(GroupOptions.of("team", "changes").startingAt(Start.earliest())));
            List<String> processed = new ArrayList<>();
            cluster.world.runUntil(() -> {
                for (Batch batch = worker.poll(); batch != null; batch = worker.poll()) {
                    batch.forEach(change -> processed.add(change.keyText()));
                }
                return processed.size() >= keys.size();
            });
            cluster.await(worker.commit());
            cluster.await(worker.leave());
            assertThat(processed).containsExactlyInAnyOrderElementsOf(keys);
        }
    }

    private Offset endOf(Feed feed) {
        return cluster.await(cluster.client.call(new FindOffset(feed.id(), 0, Goal.LATEST, 0)));
    }

    private long endOffsetOf(Feed feed) {
        Offset end = endOf(feed);
        return Numbering.of(end).offsetAt(end.changes());
    }

    private static void assertUnsafe(Runnable attempt) {
        assertThatThrownBy(attempt::run)
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.CURSOR_UNSAFE));
    }
}
