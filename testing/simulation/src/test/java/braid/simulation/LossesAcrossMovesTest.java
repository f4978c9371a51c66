package braid.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.catalog.RangeMove.Successor;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.Table;
import braid.model.View;
import braid.protocol.KafkaProtocol;
import braid.shard.move.MoveProtocol;
import braid.simulation.check.Loss;
import braid.simulation.check.Write;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forced recoveries of shards that have ended. Nodes 0 to 2 have the catalog, and nodes 3 to 5 the shard that is lost. */
class LossesAcrossMovesTest extends Story {
    private static final List<Integer> SAFE = List.of(0, 1, 2);
    private static final List<Integer> DOOMED = List.of(3, 4, 5);

    private SimNode survivor;

    @Test
    void aWriterIsToldOnceOfALossInAShardThatItHasLeft() {
        startOnDoomedNodes();
        BraidClient loser = cluster.client(cluster.newHost("loser"));
        BraidClient spared = cluster.client(cluster.newHost("spared"));
        put(spared, "kept");
        leaveASurvivorBehind();
        put(loser, "lost");
        moveTo(SAFE);
        moveTo(SAFE);
        put(loser, "later");
        put(spared, "later");
        recover();

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(loser, "refused"));
        put(loser, "last");
        put(spared, "last");
        assertThat(read(ReadOptions.feed("orders").untilNow()))
                .extracting(Change::keyText)
                .containsExactly("kept", "later", "later", "last", "last");
    }

    @Test
    void aKafkaConsumerCrossesTheOffsetsOfLostChanges() {
        startOnDoomedNodes();
        List<Write> kept = new ArrayList<>(save(3, i -> "key"));
        readToEnd(reader()); // From its entry all replicas learn that those are committed.
        leaveASurvivorBehind();
        save(5, i -> "key");
        moveTo(SAFE);
        kept.addAll(save(2, i -> "key"));
        recover();
        settle();

        List<Write> got = new ArrayList<>();
        SimKafkaConsumer consumer = new SimKafkaConsumer(
                cluster, cluster.newHost("consumer"), changes, 0, ListOffsetsRequest.EARLIEST_TIMESTAMP, got::add);
        List<Write> resumed = new ArrayList<>();
        new SimKafkaConsumer(cluster, cluster.newHost("consumer"), changes, 0, 3, resumed::add);
        pass(10);

        assertThat(got).isEqualTo(kept);
        assertThat(resumed).isEqualTo(kept.subList(3, 5));
        assertThat(consumer.offset() % KafkaProtocol.SHIFT_STEP).isEqualTo(10);
    }

    @Test
    void aWriteThatOnlyADeposedLeaderHadIsNotSavedBesideItsRetry() {
        startOnDoomedNodes();
        Write first = save("key");
        pass(1);
        survivor = leaderOf(1);
        network.intercept((from, to, envelope, wire) -> {
            if (!(from.equals(survivor.name())
                    && envelope.message().getClass().getSimpleName().equals("PeerMessage"))) {
                wire.accept(envelope, 0);
            }
        });
        Write retried = writer.write(orders, "key", "value");
        world.runUntil(() -> SimCluster.shardOn(survivor, 1).lastLoggedChange()
                > first.position().stamp());
        cutFromPeers(survivor);
        network.intercept(null);
        writer.host.pause();
        pass(3);
        moveTo(SAFE);
        writer.host.resume();
        await(writer::isDone);
        DOOMED.stream()
                .filter(id -> id != survivor.id())
                .forEach(id -> node(id).host.kill());
        network.heal();
        recover();

        assertThat(readToEnd(reader()).changes).containsExactly(first, retried);
    }

    @Test
    void aShardThatLosesItsWholeLogInItsMoveBeginsAndEndsAgain() {
        startOnSafeNodes();
        put(cluster.operator, "key");
        moveTo(DOOMED);
        network.intercept((from, to, envelope, wire) -> {
            if (!(envelope.message() instanceof MoveProtocol.ReadBequest read && read.from() > 0)) {
                wire.accept(envelope, 0);
            }
        });
        RangeMoves.start(
                cluster, List.of(1), List.of(new Successor(0, 9, SAFE), new Successor(9, Table.SLOTS_PER_SHARD, SAFE)));
        world.runUntil(() -> cluster.replicasOf(2).stream()
                .anyMatch(node -> SimCluster.shardOn(node, 2).span().hasBegunInLog()));

        DOOMED.forEach(id -> node(id).host.crash());
        network.intercept(null);
        pass(5);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));

        await(() -> RangeMoves.areDone(cluster));
        assertThat(map().now().shards()).containsExactly(2, 3);
        assertThat(read(ReadOptions.feed("orders").untilNow())).hasSize(1);
    }

    @Test
    void theChangesOfASuccessorThatTheClusterHasForgottenCanBeSalvaged() {
        start(4, 1, 20, 1);
        put(cluster.operator, "kept");
        pass(1);
        survivor = followerOf(0);
        List<SimNode> others =
                cluster.nodes.stream().filter(node -> node != survivor).toList();
        read(ReadOptions.feed("orders").untilNow());
        survivor.host.kill();
        pass(2);
        moveTo(others.stream().map(SimNode::id).toList());
        put(cluster.operator, "only in the successor");
        cluster.nodes.forEach(node -> node.host.kill());
        survivor.restart();
        pass(4);
        world.await(ForcedRecovery.ofAll(cluster.operator.admin()));

        List<String> salvaged = new ArrayList<>();
        Salvager salvager =
                (table, position, change) -> salvaged.add(change.key().text());
        others.forEach(SimNode::restart);
        awaitHealth();
        await(() -> cluster.replicasOf(1).isEmpty());
        others.forEach(node -> salvager.takeLostFiles(node.host.disk()));
        assertThat(salvaged).hasSize(3).containsOnly("only in the successor");
    }

    @Test
    void partitionsOfOneShardAreAcknowledgedInTheErasOfTheShardsThatTheyCameFrom() {
        start(6, 2, 20, 1);
        Table pinned = world.await(cluster.operator.admin().createPinnedTable("events", 2))
                .tables()
                .get(0);
        survivor = followerOf(1);
        recover();
        world.await(cluster.operator.admin().acceptNewGroups());
        RangeMoves.start(cluster, List.of(0, 1), List.of(new Successor(0, 2 * Table.SLOTS_PER_SHARD, SAFE)));
        await(() -> map().isOpen(2));

        SimKafkaProducer producer = new SimKafkaProducer(cluster, false).avoidingDeadNodes();
        IntStream.range(0, 40).forEach(i -> producer.write(pinned, "key", "value"));
        await(producer::isDone);
        cluster.remember(world.await(cluster.operator.describe("events")));
        PinnedReaders readers = new PinnedReaders(cluster, pinned);
        readers.settle();
        pass(30);

        assertThat(cluster.history.deliveries()).isGreaterThanOrEqualTo(40);
        readers.verify();
    }

    /** Only a recovery of single shards can lead there. {@code recover all} would have given up the other giver's end too. */
    @Test
    void aMergeWithTwoHistoriesWaitsUntilItsSuccessorIsGivenUp() {
        start(9, 2, 20, 1);
        long half = Table.SLOTS_PER_SHARD;
        RangeMoves.start(
                cluster, List.of(0, 1), List.of(new Successor(0, half, SAFE), new Successor(half, 2 * half, DOOMED)));
        await(() -> map().isOpen(2));
        pass(2);
        node(2).host.kill();
        await(() -> cluster.leaderOf(Catalog.SHARD).isPresent());
        RangeMoves.start(cluster, List.of(2, 3), List.of(new Successor(0, 2 * half, List.of(6, 7, 8))));
        await(() -> map().isOpen(4));
        world.await(cluster.operator.writer().put("orders", keyIn(0), "in the successor"));
        cluster.nodes.forEach(node -> node.host.kill());
        node(2).restart();
        pass(4);
        BraidClient client = cluster.client(cluster.newHost("later"));
        world.await(ForcedRecovery.ofShard(client.admin(), Catalog.SHARD));
        world.await(ForcedRecovery.ofShard(client.admin(), 2));
        world.await(client.writer().put("orders", keyIn(0), "in the giver"));

        cluster.nodes.subList(3, 9).forEach(SimNode::restart);
        pass(20);
        assertThat(map().now().shards()).containsExactly(2, 3);

        cluster.nodes.subList(6, 9).forEach(node -> node.host.kill());
        pass(4);
        world.await(ForcedRecovery.ofAll(client.admin()));
        await(() -> map().isOpen(4));
        assertThat(read(ReadOptions.feed("orders").untilNow()))
                .extracting(Change::valueText)
                .containsExactly("in the giver");
    }

    @Test
    void aReaderThatHasSeenALostChangeIsToldThoughItIsInTheSuccessorByNow() {
        startOnDoomedNodes();
        put(cluster.operator, "kept");
        Cursor beforeTheLoss = lastCursor();
        leaveASurvivorBehind();
        put(cluster.operator, "lost");
        Cursor inTheLoss = lastCursor();
        moveTo(SAFE);
        put(cluster.operator, "on top");
        Cursor inTheSuccessor = lastCursor();

        recover();

        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> keysAfter(inTheLoss));
        assertRefused(ErrorCode.CURSOR_UNSAFE, () -> keysAfter(inTheSuccessor));
        assertThat(keysAfter(beforeTheLoss)).containsExactly("on top");
    }

    @Test
    void aReaderThatIsConnectedGetsNothingOnTopOfALostChange() {
        startOnDoomedNodes();
        try (Reader reader = world.await(cluster.operator.openReader(ReadOptions.feed("orders")))) {
            List<String> got = new ArrayList<>();
            Runnable poll = () -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    batch.changes().forEach(change -> got.add(change.keyText()));
                }
            };
            leaveASurvivorBehind();
            put(cluster.operator, "lost");
            moveTo(SAFE);
            put(cluster.operator, "before the recovery");
            await(() -> {
                poll.run();
                return got.size() == 2;
            });

            recover();
            put(cluster.client(cluster.newHost("later")), "after the recovery");

            assertRefused(
                    ErrorCode.CURSOR_UNSAFE,
                    () -> await(() -> {
                        poll.run();
                        return false;
                    }));
            assertThat(got).containsExactly("lost", "before the recovery");
        }
    }

    @Test
    void theChangesThatAnEndedShardHasLostCanBeSalvagedWithTheirNumbers() {
        startOnSafeNodes();
        put(cluster.operator, "key");
        moveTo(DOOMED);
        awaitHealth();
        leaveASurvivorBehind();
        put(cluster.operator, "key");
        moveTo(SAFE);
        recover();

        List<Long> sequences = new ArrayList<>();
        Salvager salvager = (table, position, change) -> sequences.add(position.sequence());
        DOOMED.forEach(id -> node(id).startIfDown());
        pass(10);
        awaitHealth();
        DOOMED.forEach(id -> salvager.takeLostFiles(node(id).host.disk()));

        assertThat(sequences).containsExactly(2L, 2L);
    }

    /** Each letter is a step: a write, a move, the backup, a move that stops before its shard ends, the restore. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "wbmwr", "wbwmr", "wbwmwr", "bmwr", "wbwrm", "wbmwrm", "wbmwrmm", "wmbwmr", "wmbmwmr", "wsbwr",
                "wsbwrm", "mbwmmrm"
            })
    void aWriterIsToldOfARestoreThatTookItsWritesWhereverItsShardsHaveGone(String steps) {
        start(3, 1, 20, 1);
        BraidClient loser = cluster.client(cluster.newHost("loser"));
        List<SimDisk.Image> backup = List.of();
        for (int i = 0; i < steps.length(); i++) {
            char step = steps.charAt(i);
            switch (step) {
                case 'w' -> put(loser, "key");
                case 'm' -> moveTo(SAFE);
                case 's' -> stopAMoveBeforeItsEnd();
                case 'b' -> backup = backUp();
                default -> restore(backup, Duration.ZERO);
            }
            if (step != 's') {
                network.intercept(null);
                await(() -> RangeMoves.areDone(cluster));
            }
        }

        assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(loser, "refused"));
        if (steps.contains("bwmw")) { // It has lost writes in two shards, and hears of each.
            assertRefused(ErrorCode.WRITER_FORGOTTEN, () -> put(loser, "refused"));
        }
        put(loser, "key");
        long kept = steps.substring(0, steps.indexOf('b'))
                .chars()
                .filter(step -> step == 'w')
                .count();
        assertThat(read(ReadOptions.feed("orders").untilNow()))
                .extracting(Change::sequence)
                .isEqualTo(LongStream.rangeClosed(1, kept + 1).boxed().toList());
    }

    private void stopAMoveBeforeItsEnd() {
        boolean[] isDecided = {false};
        network.intercept((from, to, envelope, wire) -> {
            if (envelope.message() instanceof MoveProtocol.EndShard) {
                isDecided[0] = true;
            } else {
                wire.accept(envelope, 0);
            }
        });
        RangeMoves.start(cluster, map().now().shards(), List.of(new Successor(0, Table.SLOTS_PER_SHARD, SAFE)));
        world.runUntil(() -> isDecided[0]);
    }

    private Cursor lastCursor() {
        List<Change> all = read(ReadOptions.feed("orders").untilNow());
        return all.get(all.size() - 1).cursor();
    }

    private List<String> keysAfter(Cursor cursor) {
        return read(ReadOptions.feed("orders").from(Start.after(cursor)).untilNow()).stream()
                .map(Change::keyText)
                .toList();
    }

    private void startOnSafeNodes() {
        start(3, 1, 20, 1);
        DOOMED.forEach(id -> cluster.addNode());
        await(() -> leaderOf(Catalog.SHARD).node().context().catalog().nodes() == 6);
        awaitHealth();
    }

    private void startOnDoomedNodes() {
        startOnSafeNodes();
        moveTo(DOOMED);
        awaitHealth();
    }

    private void leaveASurvivorBehind() {
        pass(1);
        survivor = followerOf(1);
        survivor.host.kill();
    }

    private void moveTo(List<Integer> nodes) {
        int next = RangeMoves.start(
                        cluster, map().now().shards(), List.of(new Successor(0, Table.SLOTS_PER_SHARD, nodes)))
                .id();
        await(() -> map().isOpen(next));
    }

    private void recover() {
        Loss loss = cluster.history.expectForcedRecovery();
        DOOMED.stream()
                .filter(id -> id != survivor.id())
                .forEach(id -> node(id).host.crash());
        loss.onHistoryEnded();
        survivor.startIfDown();
        pass(4);
        for (var step : world.await(ForcedRecovery.ofAll(cluster.operator.admin()))) {
            loss.ofShard(step.shard(), step.stamp(), step.lastStamp());
            loss.onRecovered(step.shard());
        }
        await(() -> RangeMoves.areDone(cluster));
    }

    /** Lets the lost nodes return and salvages them, so that the history knows what is left. */
    private void settle() {
        Loss loss = requireNonNull(cluster.history.loss());
        Salvager salvager = (table, position, change) ->
                loss.onSalvaged(cluster.history.identify(change.key(), change.value(), change.headers()), position);
        for (int id : DOOMED) {
            salvager.watch(world, node(id));
            node(id).startIfDown();
        }
        pass(10);
        awaitHealth();
        cluster.history.settle(readToEnd(reader()).readingOf(View.WHOLE_FEED), 0);
    }

    private void put(BraidClient client, String key) {
        world.await(client.writer().put("orders", key, "value"));
    }

    private ShardMap map() {
        return leaderOf(Catalog.SHARD).node().context().catalog().shardMap();
    }
}
