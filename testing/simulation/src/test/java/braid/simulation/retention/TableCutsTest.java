package braid.simulation.retention;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.client.ReadOptions;
import braid.config.NodeConfig.Moves;
import braid.config.NodeConfig.Policy;
import braid.history.History;
import braid.history.StoredFile;
import braid.model.Cursor;
import braid.model.Earliest;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimKafkaConsumer;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a size limit takes from a table in one shard, new readers pass over in all. */
class TableCutsTest extends Story {
    private static final int QUIET = 0;
    private static final int BUSY = 1;
    private static final long LIMIT = 40_000;

    @Test
    void aKafkaConsumerFromEarliestGetsAllThatASizeLimitHasKept() {
        startUnderALimit(3);
        List<Write> before = save(20, i -> keyIn(QUIET));
        floodUntilTrimmed();
        List<Write> after = save(20, i -> keyIn(QUIET));
        world.await(cluster.operator.admin().setEarliest(changes.name(), Earliest.KEPT));
        pass(10);

        List<Write> got = new ArrayList<>();
        var consumer =
                new SimKafkaConsumer(cluster, cluster.newHost("consumer"), changes, 0, EARLIEST_TIMESTAMP, got::add);
        await(() -> consumer.isStopped() || consumer.reading.isCaughtUp(changes, consumer.offset()));
        consumer.stop();

        List<Write> kept = readToEnd(reader()).changes;
        assertThat(got.size()).isEqualTo(kept.size());
        assertThat(got.equals(kept)).isTrue();
        assertThat(got).endsWith(after.get(after.size() - 1)).doesNotContain(before.get(before.size() - 1));
        assertThat(earliest().stranded()).isZero();
    }

    @Test
    void everyReaderOfAQuietShardIsToldOfTheCut() {
        startUnderALimit(3);
        Feed byShard = cluster.createFeed("by-shard", List.of("orders"), List.of(), 2);
        save(20, i -> keyIn(QUIET));
        floodUntilTrimmed();

        ReadOptions quiet = ReadOptions.feed(byShard.name()).streams(QUIET).untilNow();
        assertThat(read(quiet)).isEmpty();
        try (var reader = world.await(cluster.operator.openReader(quiet))) {
            assertThat(reader.trimmedThrough()).isPresent();
        }
        assertThat(world.await(cluster.operator.call(new FindOffset(byShard.id(), QUIET, Goal.EARLIEST, 0)))
                        .passesOverChanges())
                .isTrue();
    }

    @Test
    void theOldestFilesGoFirstThoughAnotherShardHoldsMore() {
        startUnderALimit(3);
        writeWhile(QUIET, () -> storedIn(QUIET) < LIMIT / 3);
        writeWhile(BUSY, () -> trimmedIn(QUIET) == 0 && trimmedIn(BUSY) == 0);
        pass(10);

        assertThat(storedIn(BUSY)).isGreaterThan(storedIn(QUIET));
        assertThat(trimmedIn(BUSY)).isZero();
        assertThat(trimmedIn(QUIET)).isPositive();
    }

    @Test
    void aCursorBelowTheCutGoesOnWhileItsOwnShardHasRoom() {
        startUnderALimit(6);
        changes = cluster.createFeed("by-shard", List.of("orders"), List.of(), 2);
        List<Write> quiet = save(20, i -> keyIn(QUIET));
        Cursor early = readToEnd(reader(QUIET).limit(1)).lastCursor();
        floodUntilTrimmed();

        assertThat(readToEnd(reader(QUIET)).changes).isEmpty();
        assertThat(readToEnd(reader(QUIET).after(early)).changes).isEqualTo(quiet.subList(1, quiet.size()));
    }

    @Test
    void aPinnedTablesQuietPartitionKeepsItsBeginning() {
        startUnderALimit(6);
        Feed topic = world.await(cluster.operator.admin().createPinnedTable("events", 2, Partitioner.ANY));
        int quiet = topic.tables().get(0).foundingShardOf(0) == QUIET ? 0 : 1;
        var kafka = new SimKafkaClient(cluster, cluster.newHost("producer"));
        world.await(kafka.producePlainly(SimNode.kafkaAddressOf(0), "events", quiet, List.of("key")));
        for (int i = 0; i < 200; i++) {
            world.await(
                    kafka.producePlainly(SimNode.kafkaAddressOf(0), "events", 1 - quiet, List.of(world.noise(500))));
        }
        await(() -> trimmedIn(BUSY) > 0);
        pass(10);

        assertThat(world.await(cluster.operator.call(new FindOffset(topic.id(), quiet, Goal.EARLIEST, 0)))
                        .changes())
                .isZero();
    }

    @Test
    void aShardThatWasAwayKeepsWhatItSavesAfterTheCutThoughItsClockIsBehind() {
        start(new Plan(9, 3, new Policy(Duration.ofMinutes(8), LIMIT, Policy.DEFAULT.replaceAfter()), SMALL), 20, 1);
        List<SimNode> away = cluster.replicasOf(2);
        save(keyIn(2));
        away.forEach(node -> node.host.kill());
        List<SimNode> others =
                cluster.nodes.stream().filter(node -> !away.contains(node)).toList();
        others.forEach(node -> node.setClockOffset(Duration.ofHours(1)));
        pass(3);
        floodUntilTrimmed();
        pass(45); // The others stop waiting for it to close the ends of their files.
        away.forEach(SimNode::restart);
        awaitHealth();
        pass(3);

        Write later = save(keyIn(2));

        assertThat(readToEnd(reader()).changes.contains(later)).isTrue();
        assertThat(earliest().stranded()).isZero();
    }

    @Test
    void aShardWithoutALeaderDoesNotKeepItsNodesOverTheirLimit() {
        startUnderALimit(5);
        List<SimNode> down = cluster.replicasOf(QUIET).stream()
                .filter(node -> !cluster.replicasOf(BUSY).contains(node))
                .toList();
        assertThat(down).hasSize(2);
        assertThat(cluster.replicasOf(Catalog.SHARD))
                .as("%s", down)
                .filteredOn(down::contains)
                .hasSizeLessThan(2);
        writeWhile(QUIET, () -> storedIn(QUIET) < LIMIT / 3);
        long stuck = storedIn(QUIET);
        down.forEach(node -> node.host.kill());
        pass(15);

        floodUntilTrimmed();

        assertThat(stuck + storedIn(BUSY)).isLessThanOrEqualTo(LIMIT);
        down.forEach(SimNode::restart);
    }

    @Test
    void aReaderFromTheEarliestPassesACutAmongASuccessorsUnsealedChanges() {
        Policy policy = new Policy(Policy.DEFAULT.retention(), LIMIT, Policy.DEFAULT.replaceAfter());
        start(new Plan(6, 2, policy, SMALL.withMoves(new Moves(true, 5_000_000))), 20, 1);
        save(keyIn(QUIET));
        world.await(cluster.operator.admin().moveShards(List.of(QUIET), 1, List.of()));
        await(() -> RangeMoves.areDone(cluster));
        Write cut = save(keyIn(QUIET));
        floodUntilTrimmed();
        Write kept = save(keyIn(QUIET));
        assertThat(historyOf(2).durable().through()).isLessThan(cut.position().stamp());
        SimReader reader = reader().untilNow().open();

        assertThat(await(reader::isClosed)).isLessThan(Duration.ofSeconds(1));
        assertThat(reader.changes.stream()
                        .filter(write ->
                                write.position().partition() == cut.position().partition()))
                .containsExactly(kept);
    }

    private void startUnderALimit(int nodes) {
        Policy policy = new Policy(Policy.DEFAULT.retention(), LIMIT, Policy.DEFAULT.replaceAfter());
        start(new Plan(nodes, Math.max(2, nodes / 3), policy, SMALL), 20, 1);
    }

    private void writeWhile(int shard, BooleanSupplier condition) {
        String key = keyIn(shard);
        for (int round = 0; condition.getAsBoolean(); round++) {
            assertThat(round).as("rounds of writes").isLessThan(100);
            // Values that do not compress fill the limit with few changes.
            IntStream.range(0, 20).forEach(i -> writer.write(orders, key, world.noise(160)));
            world.runUntil(writer::isDone);
            pass(2);
        }
    }

    private void floodUntilTrimmed() {
        writeWhile(BUSY, () -> trimmedIn(BUSY) == 0);
        pass(10);
    }

    private Offset earliest() {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.EARLIEST, 0)));
    }

    private long trimmedIn(int shard) {
        return historyOf(shard).trimmedThrough();
    }

    private long storedIn(int shard) {
        return historyOf(shard).endedFiles().stream()
                .mapToLong(StoredFile::bytes)
                .sum();
    }

    private History historyOf(int shard) {
        return SimCluster.shardOn(cluster.replicasOf(shard).get(0), shard)
                .logs()
                .history();
    }
}
