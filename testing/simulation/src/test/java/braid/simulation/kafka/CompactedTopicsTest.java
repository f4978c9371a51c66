package braid.simulation.kafka;

import static braid.model.CompactionRules.FOR_EVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import braid.catalog.Catalog;
import braid.catalog.RangeMove.Successor;
import braid.client.Admin;
import braid.config.NodeConfig.Tuning;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.TableRetention;
import braid.protocol.CompactedProtocol.ReadCompacted;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.simulation.CompactedLog;
import braid.simulation.CompactedTopic;
import braid.simulation.Faults;
import braid.simulation.RangeMoves;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimCompactedConsumer;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compacted topics. Every consumer is held to the {@link CompactedLog}, besides what a test asserts. */
final class CompactedTopicsTest extends Story {
    private static final int HISTORY_SECONDS = 4;

    /** Long enough for a record to be trimmed, and for the rewrite after that. */
    private static final int PAST_HISTORY = 15;

    private CompactedTopic topic;
    private boolean changesSettings;

    @Test
    void everyRecordIsReadWithinTheHistoryAndEachKeysLastAfterIt() {
        startWith(FOR_EVER, FOR_EVER);
        write("a=1", "b=1", "a=2", "c=1", "b", "d=1");
        assertThat(topic.readAll(0).offsets).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
        pass(PAST_HISTORY);
        write("d=2", "d=3");
        assertThat(topic.readAll(0).offsets).containsExactly(2L, 3L, 4L, 5L, 6L, 7L);
        cluster.nodes.forEach(node -> node.host.crash());
        cluster.nodes.forEach(SimNode::restart);
        topic.awaitCompaction();
        assertThat(topic.readAll(0).offsets).containsExactly(2L, 3L, 4L, 7L);
    }

    @Test
    void aConsumerThatWasAwayGetsItsTombstoneThoughThePartitionHasMovedAndTheClocksHaveLeapt() {
        startWith(120_000, FOR_EVER);
        write("a=1", "b=1");
        SimCompactedConsumer away = topic.readAll(0);
        write("b=2", "a", "b=3");
        pass(PAST_HISTORY);
        moveThePartition();
        cluster.nodes.forEach(node -> node.setClockOffset(Duration.ofDays(30)));
        pass(60);
        away.resume();
        await(away::isAtEnd);
        assertThat(away.offsets).containsExactly(0L, 1L, 3L, 4L);
    }

    @Test
    void aPartitionKeepsItsLastRecordThoughThatIsAnOldTombstone() {
        startWith(0, FOR_EVER);
        write("a=1", "b=1", "b");
        topic.awaitCompaction();
        assertThat(topic.readAll(0).offsets).containsExactly(0L, 2L);
        write("a");
        topic.awaitCompaction();
        assertThat(topic.readAll(0).offsets).containsExactly(3L);
    }

    @Test
    void aConsumerThatStandsStillKeepsNoValueInACacheBeyondItsTombstone() {
        startWith(2_000, FOR_EVER);
        write("a=1");
        SimKafkaClient stuck = new SimKafkaClient(cluster, cluster.operatorHost);
        cluster.nodes.forEach(node -> fetchTheBeginningForEver(stuck, node));
        write("a", "b=1");
        await(() -> topic.readAll(0).offsets.equals(List.of(2L)));
        for (int throughAnyNode = 0; throughAnyNode < 20; throughAnyNode++) {
            assertThat(topic.readAll(0).offsets).doesNotContain(0L);
        }
    }

    @Test
    void valuesExpireThoughTheirPartitionKeepsMovingAndAConsumerThatMissedOneIsTold() {
        startWith(FOR_EVER, 40_000);
        write("a=1");
        SimCompactedConsumer early = topic.readAll(0);
        write("b=1");
        SimCompactedConsumer late = topic.readAll(0);
        for (int i = 0; i < 6; i++) {
            write("c=" + i);
            pass(PAST_HISTORY);
            moveThePartition();
        }
        early.resume();
        late.resume();
        await(() -> early.hasExpired() && late.isAtEnd());
        assertThat(late.offsets).containsExactly(0L, 1L, 7L);
        assertThat(topic.readAll(0).offsets).containsExactly(7L);
    }

    @Test
    void offsetsOutlastARestoreWhoseMomentHasLeftTheHistory() {
        startWith(FOR_EVER, FOR_EVER);
        write("a=1", "b=1", "a=2");
        restore(backUp(), Duration.ZERO);
        Admin admin = cluster.operator.admin();
        world.await(admin.previewSettings(Duration.ofDays(1), null, null).thenCompose(admin::changeSettings));
        world.await(admin.acceptNewGroups());
        long later = world.await(new SimKafkaClient(cluster, cluster.operatorHost)
                        .producePlainly(CompactedTopic.NAME, List.of("c")))
                .baseOffset();
        topic.models.get(0).entries().add(new CompactedLog.Entry("c", "\0", 0, 0));
        pass(PAST_HISTORY);
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(SimNode::restart);
        assertThat(later).isGreaterThan(KafkaProtocol.LEAST_JUMP);
        assertThat(topic.readAll(0).offsets).containsExactly(1L, 2L, later);
    }

    @Test
    void aShardThatLosesInheritedRecordsAfterTheirGiverIsRetiredSaysSo() {
        start(new Plan(3, 1, keeping(Duration.ofSeconds(HISTORY_SECONDS)), SMALL), 4, 1);
        topic = new CompactedTopic(cluster, 1, TableRetention.DEFAULT, new CompactionRules(FOR_EVER, FOR_EVER));
        write("a=1");
        moveThePartition();
        pass(900);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.disk().list("latest.").forEach(node.host.disk()::delete);
            assertThatCode(node.host.disk()::syncFolder).doesNotThrowAnyException();
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        pass(5);

        long first = world.await(cluster.operator.call(new FindOffset(topic.feed.id(), 0, Goal.EARLIEST, 0)))
                .changes();
        assertRefused(
                ErrorCode.CONFLICT,
                () -> world.await(cluster.operator.call(new ReadCompacted(topic.feed.id(), 0, first))));
    }

    /** The random runs are mostly over before a tombstone or a value expires. */
    @ParameterizedTest
    @MethodSource("seeds")
    void consumersEndRightThroughALongStormWithMoves(long seed) {
        storm(seed, () -> CompactedTopic.random(cluster, line -> {}));
        topic.awaitCompaction();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void consumersGetWhatTheModelKeepsWhileSettingsChangeInAStorm(long seed) {
        changesSettings = true;
        storm(seed, () -> CompactedTopic.random(cluster, line -> {}));

        topic.verify();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPlainTopicLosesOnlyTheRecordsThatAreDeletedAndGivesUpTheirRoom(long seed) {
        storm(
                seed,
                () -> new CompactedTopic(
                        cluster, cluster.pick(List.of(1, 4)), TableRetention.of(Duration.ofMinutes(16)), null));
        topic.verify();
        topic.deleteAll();
        await(topic::isCaughtUp);
        cluster.world.runFor(120_000_000); // So long a file of that retention stays open.
        await(() -> cluster.world
                        .await(cluster.operator.admin().previewDropTable(CompactedTopic.NAME))
                        .changes()
                == 0);
    }

    private void storm(long seed, Supplier<CompactedTopic> maker) {
        World storm = new World(seed);
        Tuning tuning = tuning(2_000, 3, storm.random().nextBoolean() ? 100 : 64 << 10, 20_000);
        cluster = new SimCluster(storm, new Plan(5, 3, keeping(Duration.ofSeconds(8)), tuning));
        topic = maker.get();
        awaitHealth();
        Faults faults = new Faults(cluster, false, new ArrayList<>(List.of(cluster.newHost("bystander"))), line -> {});
        RangeMoves moves = new RangeMoves(cluster, storm.random(), line -> {});
        for (int i = 0; i < 200; i++) {
            cluster.pick(List.<Runnable>of(
                            topic::writeSome,
                            topic::disturb,
                            i % 3 == 0 ? faults::strike : topic::disturb,
                            i % 8 == 4 ? topic::changeRecords : topic::writeSome,
                            i % 8 == 0 ? moves::moveSome : () -> {}))
                    .run();
            storm.runFor(storm.random().nextLong(600_000));
            if (changesSettings && i % 25 == 24) {
                topic.changeSettings();
            }
        }
        faults.heal();
        topic.settle();
        cluster.await("the consumers", topic::isCaughtUp, topic::toString);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    private void startWith(long tombstoneMillis, long valueMillis) {
        start(3, 2, 4, 1);
        topic = new CompactedTopic(
                cluster,
                1,
                TableRetention.of(Duration.ofSeconds(HISTORY_SECONDS)),
                new CompactionRules(tombstoneMillis, valueMillis));
    }

    /** Takes {@code key=value}, or a key alone for its tombstone. */
    private void write(String... records) {
        for (String record : records) {
            String[] parts = record.split("=", -1);
            topic.write(0, parts[0], parts.length == 1 ? null : parts[1]);
        }
        await(topic::isAllSaved);
    }

    private void fetchTheBeginningForEver(SimKafkaClient client, SimNode node) {
        var beginning = new FetchTopic()
                .setTopic(CompactedTopic.NAME)
                .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)));
        var request =
                new FetchRequestData().setMinBytes(10_000).setMaxWaitMs(1_700).setTopics(List.of(beginning));
        var unused = client.call(SimNode.kafkaAddressOf(node.id()), request, 12, FetchResponseData.class)
                .thenRun(() -> fetchTheBeginningForEver(client, node));
    }

    private void moveThePartition() {
        ShardMap map = leaderOf(Catalog.SHARD).node().context().catalog().shardMap();
        ShardRange range =
                map.range(map.now().shardAt(topic.feed.tables().get(0).slotOf(0)));
        RangeMoves.start(
                cluster, List.of(range.shard()), List.of(new Successor(range.from(), range.to(), List.of(2, 1, 0))));
        await(() -> RangeMoves.areDone(cluster));
    }
}
