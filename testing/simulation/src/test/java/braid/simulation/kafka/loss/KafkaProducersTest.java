package braid.simulation.kafka.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig.Policy;
import braid.link.LinkProtocol.Failure;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.ProducerConnection;
import braid.protocol.ProducerConnection.Client;
import braid.protocol.WriteProtocol;
import braid.shard.Registers.Put;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimKafkaProducer;
import braid.simulation.SimKafkaProducer.Library;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimDisk;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of idempotent Kafka producers when a cluster loses or forgets what it knew of them. */
class KafkaProducersTest {
    private static final int SHARDS = 2;
    private static final int KEYS = 24;
    private static final int MOST_PRODUCERS = 16_384;

    private World world;
    private SimCluster cluster;
    private Table orders;
    private BraidClient frontend;

    @Test
    void overtakenFirstBatchIsSavedThoughYoungerProducersWereForgotten() {
        start(1, 3);
        long waiting = newProducer();
        introduce(waiting + 1, 9_000);
        world.runFor(Duration.ofMinutes(16));
        assertThat(produce(0, newProducer(), 0, "other")).isEmpty();

        assertThat(produce(0, waiting, SHARDS, "second")).contains(ErrorCode.OUT_OF_ORDER);
        assertThat(produce(0, waiting, 0, "first")).isEmpty();
        assertThat(produce(0, waiting, SHARDS, "second")).isEmpty();
        assertThat(produce(0, waiting + 1, SHARDS, "forgotten"))
                .as("a forgotten producer's next batch")
                .isEmpty();
        assertThat(valuesIn(0))
                .filteredOn(value -> !value.equals("other"))
                .containsExactly("first", "second", "forgotten");
    }

    @Test
    void newProducersWaitOnceTheKnownOnesTakeHalfOfTheHeap() {
        fillASmallHeap();

        assertThat(produce(0, 20_000, 0, "new")).contains(ErrorCode.OVERLOADED);
        assertThat(produce(0, 1, SHARDS, "known")).isEmpty();
        cluster.nodes.forEach(node -> node.host.setHeapBytes(1L << 30));
        assertThat(produce(0, 20_000, 0, "new")).isEmpty();
        assertThat(valuesIn(0)).filteredOn(value -> !value.equals("other")).containsExactly("known", "new");
    }

    @Test
    void newProducersGoOnWhenThoseThatFillTheHeapHaveLongBeenIdle() {
        fillASmallHeap();
        world.runFor(Duration.ofMinutes(16));
        assertThat(produce(0, 1, SHARDS, "known")).isEmpty();
        world.runFor(Duration.ofSeconds(1));

        assertThat(produce(0, 20_000, 0, "new")).isEmpty();
    }

    private void fillASmallHeap() {
        start(1, 3);
        introduce(1, 8_100);
        cluster.nodes.forEach(node -> node.host.setHeapBytes(6 << 20));
        world.runFor(Duration.ofSeconds(1));
    }

    @Test
    void idleProducersMakeRoomThoughAClockWasAhead() {
        start(1, 3);
        stepClocks(Duration.ofDays(2));
        assertThat(produce(0, 1, 0, "other")).isEmpty();
        stepClocks(Duration.ZERO);
        introduce(2, MOST_PRODUCERS - 1);
        long late = newProducer();
        assertThat(produce(0, late, 0, "late")).contains(ErrorCode.OVERLOADED);

        world.runFor(Duration.ofMinutes(16));
        produce(0, late, 0, "late");
        assertThat(produce(0, late, 0, "late")).isEmpty();
    }

    @Test
    void retryIsSavedOnceThoughTheClocksJumpMeanwhile() {
        start(1, 3);
        assertThat(produce(0, 1, 0, "once")).isEmpty();
        introduce(2, 1_100);
        stepClocks(Duration.ofDays(2));
        world.runFor(Duration.ofSeconds(11));
        introduce(2_000, 1);
        introduce(2_001, 1);

        assertThat(produce(0, 1, 0, "once")).isEmpty();
        assertThat(valuesIn(0)).containsOnlyOnce("once");
    }

    @Test
    void producerThatAnEarlierReleaseStoredGoesOnAndItsNumbersWrap() {
        record EarlierMark(long producer, int epoch, int next, long[] recent) {}
        start(1, 3);
        int last = Integer.MAX_VALUE;
        storeMark(Records.encode(EarlierMark.class, new EarlierMark(1, 0, last, new long[] {(last - 1L) << 32})));

        assertThat(produce(0, 1, SHARDS - 1, "after")).contains(ErrorCode.OUT_OF_ORDER);
        assertThat(produce(0, 1, last, "across")).isEmpty();
        assertThat(produce(0, 1, SHARDS - 1, "after")).isEmpty();
        assertThat(produce(0, 1, last, "across")).isEmpty();
        assertThat(valuesIn(0)).containsExactly("across", "after");
    }

    /** librdkafka does this in every partition after an error in any. */
    @Test
    void savedBatchThatComesAgainInANewEpochIsNotSavedTwice() {
        start(1, 3);
        assertThat(produce(0, 1, 0, "first")).isEmpty();
        assertThat(produce(0, 1, SHARDS, "second")).isEmpty();

        assertThat(produce(0, batch(1, 1, 0, "first"))).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, batch(1, 2, 0, "second"))).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, batch(1, 3, 0, "third"))).isEmpty();
        assertThat(valuesIn(0)).containsExactly("first", "second", "third");
    }

    /** While one node owes the answers to the first two batches, five more have passed through another. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unansweredBatchIsNotSavedAgainThoughManyHaveFollowedIt(boolean connectionsDiffer) {
        start(1, 6);
        long producer = newProducer();
        for (int number = 0; number < 7; number++) {
            assertThat(produce(
                            0, via(connectionsDiffer && number < 2 ? 1 : 0, timedBatch(producer, 0, number, number))))
                    .isEmpty();
        }
        recoverFrom(followerOf(1), 1);

        assertThat(produce(0, timedBatch(producer, 0, 0, 0))).contains(ErrorCode.FENCED);
        assertThat(produce(0, timedBatch(producer, 1, 0, 1))).contains(ErrorCode.FENCED);
        assertThat(produce(0, timedBatch(producer, 2, 0, 7))).contains(ErrorCode.FENCED);
        assertThat(produce(0, timedBatch(newProducer(), 0, 0, 7))).isEmpty();
        assertThat(valuesIn(0)).containsExactly("0", "1", "2", "3", "4", "5", "6", "7");
    }

    /** librdkafka drops the records that have timed out, and fills the batch up with later ones. */
    @Test
    void restOfASavedBatchIsNotSavedAgainInANewEpoch() {
        start(1, 3);
        assertThat(produce(0, timedBatch(1, 0, 0, 1, 2, 3))).isEmpty();

        assertThat(produce(0, timedBatch(1, 1, 0, 2, 3, 4))).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, timedBatch(1, 2, 0, 5))).isEmpty();
        assertThat(valuesIn(0)).containsExactly("1", "2", "3", "5");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void batchAtAPausedNodeIsNotSavedAgainInANewEpoch(int laterConnections) {
        start(1, 3);
        int sent = 0;
        assertThat(produce(0, via(1, timedBatch(1, 0, sent++, 0)))).isEmpty();
        for (; sent <= 10 * laterConnections; sent++) {
            assertThat(produce(0, via(2 + (sent - 1) / 10, timedBatch(1, 0, sent, sent))))
                    .isEmpty();
        }

        assertThat(produce(0, timedBatch(1, 1, 0, 0))).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, timedBatch(1, 2, 0, sent))).isEmpty();
        assertThat(valuesIn(0)).hasSize(sent + 1).doesNotHaveDuplicates();
    }

    /** Five of the batches have left no trace, so only their timestamps are known. */
    @Test
    void producerWhoseTimestampsDoNotRiseGoesOnAfterManyConnections() {
        start(1, 3);
        for (int sent = 0; sent < 20; sent++) {
            assertThat(produce(0, via(1 + sent / 5, timedBatch(1, 0, sent, 100 + sent))))
                    .isEmpty();
        }

        int epoch = 1;
        for (int untraced = 0; untraced < 5; untraced++) {
            for (int lostRefusals = 0; lostRefusals < 3; lostRefusals++) {
                assertThat(produce(0, timedBatch(1, epoch++, 0, 100 + untraced)))
                        .contains(ErrorCode.WRITER_FORGOTTEN);
            }
        }

        assertThat(produce(0, timedBatch(1, epoch, 0, 50))).isEmpty();
        assertThat(valuesIn(0)).hasSize(21).doesNotHaveDuplicates();
    }

    @ExpectedToFail
    void producerWhoseTimestampsDoNotRiseGetsNoErrorForANewRecordAfterManyConnections() {
        start(1, 3);
        for (int sent = 0; sent < 20; sent++) {
            assertThat(produce(0, via(1 + sent / 5, timedBatch(1, 0, sent, 100 + sent))))
                    .isEmpty();
        }

        assertThat(produce(0, timedBatch(1, 1, 0, 50)))
                .as(ExpectedToFail.SYMPTOM)
                .isEmpty();
    }

    @Test
    void retryIsRefusedHoweverManyProducersCameSinceAndNewOnesAreNot() {
        start(1, 3);
        long old = newProducer();
        long quiet = newProducer();
        assertThat(produce(0, timedBatch(old, 0, 0, 1_000))).isEmpty();
        for (long others = 0; others < 64_000; others += 2_000) {
            long timestamp = 2_000 + others;
            world.await(frontend.call(new Produce(
                    0,
                    LongStream.range(others, others + 2_000)
                            .mapToObj(other -> timedBatch(other, 0, 0, timestamp))
                            .toList())));
            world.runFor(Duration.ofMinutes(others % 8_000 == 6_000 ? 16 : 0));
        }

        assertThat(produce(0, timedBatch(old, 0, 0, 1_000))).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, timedBatch(old, 1, 0, 1_000))).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, timedBatch(quiet, 0, 0, 100_000)))
                .as("a later record")
                .isEmpty();
        assertThat(produce(0, timedBatch(newProducer(), 0, 0, 5)))
                .as("a new producer's backfill")
                .isEmpty();
        assertThat(valuesIn(0)).containsOnlyOnce("1000", "100000", "5");
    }

    @Test
    void forgottenProducerThatHadBatchesUnderWayAtSeveralNodesSavesNoneAgain() {
        start(1, 3);
        long producer = newProducer();
        for (int sent = 0; sent < 12; sent++) {
            assertThat(produce(0, via(sent / 5, true, timedBatch(producer, 0, sent, 100 + sent))))
                    .isEmpty();
        }
        introduce(1, 9_000);
        world.runFor(Duration.ofMinutes(16));
        introduce(10_000, 1);
        introduce(10_001, 1);

        for (int sent = 0; sent < 12; sent++) {
            assertThat(produce(0, via(9, true, timedBatch(producer, 1 + sent, 0, 100 + sent))))
                    .contains(ErrorCode.WRITER_FORGOTTEN);
        }
        long now = cluster.nodes.get(0).host.loop().wallMicros() / 1000;
        assertThat(produce(0, via(9, true, timedBatch(producer, 13, 0, now))))
                .as("a new record")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void batchIsNotSavedAgainThoughManyOfItsRefusalsAreLost(int recoveredShard) {
        start(1, 6);
        long producer = newProducer();
        assertThat(produce(1, timedBatch(producer, 0, 0, 1))).isEmpty();
        world.runFor(100_000);
        recoverFrom(followerOf(recoveredShard), recoveredShard);

        for (int epoch = 0; epoch < 200; epoch++) {
            assertThat(produce(1, timedBatch(producer, epoch, 0, 1))).contains(ErrorCode.FENCED);
        }
        assertThat(valuesIn(0)).containsExactly("1");
    }

    /** Java's client has five batches in flight at each node. Their timestamps may be true, constant or far ahead. */
    @ParameterizedTest
    @ValueSource(longs = {0, -1_000_000_000, 1_000_000_000})
    void batchesThatWereUnderWayAtSeveralNodesAreNotSavedAgainAfterTheirMarkIsLost(long skewMillis) {
        start(1, 6);
        long producer = newProducer();
        SimNode survivor = followerOf(1);
        world.network().isolate(survivor.name());
        long first = cluster.nodes.get(0).host.loop().wallMicros() / 1000 + skewMillis;
        for (int sent = 0; sent < 12; sent++) {
            assertThat(produce(1, via(sent / 5, timedBatch(producer, 0, sent, first + sent))))
                    .isEmpty();
        }
        recoverFrom(survivor, 1);

        for (int epoch = 0; epoch < 12; epoch++) {
            assertThat(produce(1, timedBatch(producer, epoch, 0, first + epoch)))
                    .contains(ErrorCode.FENCED);
        }
        assertThat(valuesIn(0)).hasSize(12).doesNotHaveDuplicates();
    }

    /** Its old batches bear timestamps from after the recovery, as new ones would. */
    @Test
    void javasBatchesAreNotSavedAgainThoughItsClockIsAheadByTheOutage() {
        start(1, 6);
        assertThat(produce(1, newProducer(), 0, "makes the intake")).isEmpty();
        world.runFor(Duration.ofSeconds(1));
        long producer = newProducer();
        SimNode survivor = followerOf(1);
        world.network().isolate(survivor.name());
        long ahead = cluster.nodes.get(0).host.loop().wallMicros() / 1000 + 60_000;
        for (int sent = 0; sent < 30; sent++) {
            assertThat(produce(1, via(sent / 5, true, timedBatch(producer, 0, sent, ahead + sent))))
                    .isEmpty();
        }
        recoverFrom(survivor, 1);
        world.runFor(Duration.ofSeconds(70));

        for (int epoch = 0; epoch < 30; epoch++) {
            assertThat(produce(1, via(9, true, timedBatch(producer, epoch, 0, ahead + epoch))))
                    .contains(ErrorCode.FENCED);
        }

        assertThat(produce(1, via(9, true, timedBatch(newProducer(), 0, 0, ahead + 30))))
                .isEmpty();
        assertThat(valuesIn(0)).hasSize(1 + 30 + 1).doesNotHaveDuplicates();
    }

    @Test
    void newEpochWithNewRecordsIsTakenThoughItsTimestampsDoNotRise() {
        start(1, 3);
        for (int sent = 0; sent < 10; sent++) {
            assertThat(produce(0, via(1 + sent / 7, timedBatch(1, 0, sent, 100 + sent))))
                    .isEmpty();
        }
        assertThat(produce(0, timedBatch(1, 1, 0, 50))).isEmpty();
    }

    @Test
    void retryIsRecognisedThoughAnEarlierReleaseEncodedItDifferently() {
        record EarlierMark(long producer, int epoch, int next, long[] recent) {}
        start(1, 3);
        storeMark(Records.encode(EarlierMark.class, new EarlierMark(1, 0, SHARDS, new long[] {12345})));

        assertThat(produce(0, 1, 0, "saved before")).isEmpty();
        assertThat(valuesIn(0)).isEmpty();
    }

    @Test
    void batchThatAnEarlierReleaseSavedIsNotSavedAgainInANewEpoch() {
        record EarlierMark(
                long producer, int epoch, int next, long[] recent, long at, int fences, long[] contents, long latest) {}
        start(1, 3);
        ProducerBatch saved = timedBatch(1, 1, 0, 1, 2);
        long[] contents = {saved.changes().checksum()};
        storeMark(Records.encode(EarlierMark.class, new EarlierMark(1, 0, 2, new long[] {12345}, 0, 0, contents, 2)));

        assertThat(produce(0, saved)).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(produce(0, timedBatch(1, 2, 0, 3))).isEmpty();
    }

    @Test
    void newProducerWritesAfterTheIntakeLostItsLastRounds() {
        start(1, 6);
        long producer = newProducer();
        assertThat(produce(1, producer, 0, "kept")).isEmpty();
        SimNode survivor = followerOf(1);
        world.runFor(100_000);
        world.network().isolate(survivor.name());
        for (int batch = 1; batch <= 4; batch++) {
            assertThat(produce(1, producer, batch * SHARDS, "lost")).isEmpty();
        }
        recoverFrom(survivor, 1);

        assertThat(produce(1, newProducer(), 0, "later")).isEmpty();
        assertThat(produce(1, producer, 4 * SHARDS, "lost")).as("a retry").contains(ErrorCode.FENCED);
        assertThat(valuesIn(0)).containsExactly("kept", "lost", "lost", "lost", "lost", "later");
        assertThat(valuesIn(1)).containsExactly("kept", "later");
    }

    @Test
    void lostWriteIsNotSavedAgainByTheIntakesNextLeader() {
        start(1, 6);
        SimNode survivor = followerOf(1);
        world.network().isolate(survivor.name());
        long producer = newProducer();
        assertThat(produce(0, producer, 0, "lost")).isEmpty();
        List<SimNode> intake = cluster.replicasOf(0);
        intake.forEach(node -> node.host.crash());
        cluster.replicasOf(1).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        world.network().blackHoleConnections(survivor.name());
        world.network().heal();
        // The catalog needs the intake's nodes, so they run while their batches are held back.
        holdBackPartsForShardOne();
        intake.forEach(SimNode::restart);
        world.runFor(Duration.ofSeconds(3));
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), 1));
        world.await(frontend.writer().put("orders", keyIn(1), "newer"));
        world.network().intercept(null);
        world.runFor(Duration.ofSeconds(5));

        assertThat(valuesIn(1)).containsExactly("newer");
        assertThat(produce(0, producer, SHARDS, "next")).contains(ErrorCode.FENCED);
    }

    @ParameterizedTest
    @CsvSource({
        "1,0,true,LIBRDKAFKA",
        "2,0,false,LIBRDKAFKA",
        "3,1,true,LIBRDKAFKA",
        "4,1,false,LIBRDKAFKA",
        "5,1,true,LIBRDKAFKA",
        "6,0,true,LIBRDKAFKA",
        "1,0,true,JAVA",
        "2,0,false,JAVA",
        "3,1,true,JAVA",
        "4,1,false,JAVA",
        "5,1,true,JAVA",
        "6,0,true,JAVA"
    })
    void aForcedRecoveryEndsBusyProducersAndNewOnesGoOnInOrder(
            long seed, int shard, boolean deposedLeaderSurvives, Library library) {
        List<SimKafkaProducer> producers = recoverUnderLoad(seed, shard, deposedLeaderSurvives, library);

        for (SimKafkaProducer producer : producers) {
            assertThat(writeEachKey(producer)).isSubsetOf(producer.failed);
        }
        assertWritesGoOn(new SimKafkaProducer(cluster, true, library), 0);
        List<Change> changes = read();
        assertEachKeyInOrder(changes);
        List<Bytes> values = changes.stream().map(Change::value).toList();
        for (SimKafkaProducer producer : producers) {
            assertThat(producer.saved)
                    .filteredOn(write -> orders.foundingShardOf(orders.partitionOf(write.key())) != shard)
                    .map(Write::value)
                    .isSubsetOf(values);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LIBRDKAFKA", "JAVA"})
    void producerIsToldOfARestoreThatNobodyAnnouncedAndGoesOn(Library library) {
        start(1, 3);
        SimKafkaProducer older = tolerantProducer(library);
        keepWriting(List.of(older), 100);
        world.runUntil(older::isDone);
        List<SimDisk.Image> backup = backUp(cluster.nodes);
        SimKafkaProducer younger = tolerantProducer(library);
        keepWriting(List.of(older, younger), 100);
        world.runUntil(() -> older.isDone() && younger.isDone());
        restore(cluster.nodes, backup);

        for (SimKafkaProducer producer : List.of(older, younger)) {
            assertWritesGoOn(producer);
            assertThat(producer.failed).isNotEmpty();
        }
        assertEachKeyInOrder(read());
    }

    @Test
    void batchThatWasUnderWayInABackupIsNotSavedAfterNewerWrites() {
        start(1, 6);
        assertThat(produce(0, 1, 0, "kept")).isEmpty();
        holdBackPartsForShardOne();
        var answer = frontend.call(new Produce(0, List.of(batch(1, 0, SHARDS, "under way"))));
        world.runFor(Duration.ofSeconds(1));
        List<SimDisk.Image> backup = backUp(cluster.nodes);
        world.network().intercept(null);
        assertThat(world.await(answer).outcomes().get(0).refusal()).isNull();

        holdBackPartsForShardOne();
        restore(cluster.nodes, backup);
        world.await(cluster.client(cluster.newHost("writer")).writer().put("orders", keyIn(1), "newer"));
        world.network().intercept(null);
        world.runFor(Duration.ofSeconds(5));

        assertThat(valuesIn(1)).containsExactly("kept", "under way", "newer");
    }

    @Test
    void shardTakesWritesAfterAPowerCutThoughAnIntakeNeverReturns() {
        start(1, 6);
        assertThat(produce(0, 1, 0, "before")).isEmpty();
        world.await(frontend.writer().put("orders", keyIn(1), "before")); // Looking the table up needs the catalog.
        world.runFor(Duration.ofSeconds(5)); // Every node stores its copy of it.
        List<SimNode> returning = cluster.replicasOf(1);
        cluster.nodes.forEach(node -> node.host.crash());
        returning.forEach(SimNode::restart);
        var saved = frontend.writer().put("orders", keyIn(1), "after");

        world.runFor(Duration.ofSeconds(40));
        assertThat(saved).isCompleted();
    }

    @ParameterizedTest
    @EnumSource(names = {"LIBRDKAFKA", "JAVA"})
    void intakeWhoseCopyIsOlderThanTheOtherShardsNeverCallsABatchSavedThatTheyRefuse(Library library) {
        start(1, 6);
        long producer = newProducer();
        assertThat(produce(1, producer, 0, "kept")).isEmpty();
        List<SimNode> intake = cluster.replicasOf(1);
        List<SimDisk.Image> backup = backUp(intake);
        for (int batch = 1; batch <= 4; batch++) {
            assertThat(produce(1, producer, batch * SHARDS, "lost")).isEmpty();
        }
        restore(intake, backup);

        SimKafkaProducer later = tolerantProducer(library);
        assertWritesGoOn(later);
        assertThat(read())
                .map(Change::value)
                .containsAll(later.saved.stream().map(Write::value).toList());
    }

    private void start(long seed, int nodes) {
        world = new World(seed);
        cluster = new SimCluster(
                world, new Plan(nodes, SHARDS, Policy.DEFAULT, Story.tuning(1 << 20, 4, 64 << 10, 1 << 20)));
        orders = cluster.createTable("orders", 20, "", 3);
        awaitHealth();
        world.runUntil(() -> cluster.nodes.stream()
                .allMatch(node -> node.node().context().catalog().feed(orders.id()) != null));
        frontend = cluster.client(cluster.newHost("door"));
    }

    private void storeMark(Bytes mark) {
        Put put = new Put("intake/mark/" + orders.id() + "/0/1", Put.ANY, mark);
        SimNode leader = cluster.leaderOf(0).orElseThrow();
        leader.host.loop().execute(() -> {
            var unused = SimCluster.shardOn(leader, 0).update(List.of(put));
        });
        world.runFor(Duration.ofSeconds(1));
    }

    private void awaitHealth() {
        cluster.await("health", cluster::isHealthy, cluster::toString);
    }

    private void holdBackPartsForShardOne() {
        world.network().intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof WriteProtocol.Write write
                    && write.batches().stream().anyMatch(part -> part.sparse() && part.shard() == 1))) {
                forward.accept(envelope, 0);
            }
        });
    }

    private void stepClocks(Duration offset) {
        cluster.nodes.forEach(node -> node.setClockOffset(offset));
    }

    private SimNode followerOf(int shard) {
        SimNode leader = cluster.leaderOf(shard).orElseThrow();
        return cluster.replicasOf(shard).stream()
                .filter(node -> node != leader)
                .findFirst()
                .orElseThrow();
    }

    /** Loses a shard's other replicas, and with them whatever a node that was cut off from them lacks. */
    private void recoverFrom(SimNode survivor, int shard) {
        List<SimNode> others = new ArrayList<>(cluster.replicasOf(shard));
        others.remove(survivor);
        boolean withCatalog = cluster.replicasOf(-1).containsAll(others);
        others.forEach(node -> node.host.crash());
        world.network().blackHoleConnections(survivor.name());
        world.network().heal();
        world.runFor(Duration.ofSeconds(3));
        if (withCatalog) {
            world.await(ForcedRecovery.ofShard(cluster.operator.admin(), -1));
        }
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), shard));
        world.runFor(Duration.ofSeconds(3));
    }

    private List<SimDisk.Image> backUp(List<SimNode> nodes) {
        nodes.forEach(node -> node.host.crash());
        List<SimDisk.Image> images =
                nodes.stream().map(node -> node.host.disk().copy()).toList();
        nodes.forEach(SimNode::restart);
        awaitHealth();
        return images;
    }

    private void restore(List<SimNode> nodes, List<SimDisk.Image> images) {
        nodes.forEach(node -> node.host.crash());
        IntStream.range(0, nodes.size()).forEach(i -> nodes.get(i).host.disk().restore(images.get(i)));
        nodes.forEach(SimNode::restart);
        awaitHealth();
    }

    private SimKafkaProducer tolerantProducer(Library library) {
        return new SimKafkaProducer(cluster, true, library)
                .mayBeRefused(code -> assertThat(code).isIn(library.fenced, library.afterALoss()));
    }

    private List<SimKafkaProducer> recoverUnderLoad(
            long seed, int shard, boolean deposedLeaderSurvives, Library library) {
        start(seed, 6);
        List<SimKafkaProducer> producers = List.of(tolerantProducer(library), tolerantProducer(library));
        keepWriting(producers, 300);
        SimNode survivor = deposedLeaderSurvives ? cluster.leaderOf(shard).orElseThrow() : followerOf(shard);
        List<SimNode> peers = new ArrayList<>(cluster.replicasOf(shard));
        peers.forEach(peer -> world.network().cut(survivor.name(), peer.name()));
        keepWriting(producers, 4_000);
        recoverFrom(survivor, shard);
        keepWriting(producers, 2_000);
        return producers;
    }

    private void keepWriting(List<SimKafkaProducer> producers, int millis) {
        for (int passed = 0; passed < millis; passed += 4) {
            for (SimKafkaProducer producer : producers) {
                producer.write(
                        orders, producer.host.name() + "-" + world.random().nextInt(KEYS), "value");
            }
            world.runFor(4_000);
        }
    }

    /** Each partition may fail six times first. */
    private void assertWritesGoOn(SimKafkaProducer producer) {
        assertWritesGoOn(producer, 6);
    }

    private void assertWritesGoOn(SimKafkaProducer producer, int failures) {
        List<Write> last = List.of();
        for (int attempt = 0; attempt <= failures; attempt++) {
            last = writeEachKey(producer);
        }
        assertThat(producer.saved).containsAll(last);
        assertThat(read())
                .map(Change::value)
                .containsAll(last.stream().map(Write::value).toList());
    }

    private List<Write> writeEachKey(SimKafkaProducer producer) {
        List<Write> writes = IntStream.range(0, KEYS)
                .mapToObj(key -> producer.write(orders, producer.host.name() + "-" + key, "value"))
                .toList();
        cluster.await("answers", producer::isDone, producer::toString);
        return writes;
    }

    /** A write's value starts with its number. */
    private static void assertEachKeyInOrder(List<Change> changes) {
        var numbersByKey = changes.stream()
                .collect(Collectors.groupingBy(
                        Change::keyText,
                        Collectors.mapping(
                                change -> Integer.valueOf(change.valueText().replace(":value", "")),
                                Collectors.toList())));
        assertThat(numbersByKey.values())
                .allSatisfy(numbers -> assertThat(numbers).isSorted().doesNotHaveDuplicates());
    }

    private long newProducer() {
        return world.await(frontend.call(new NewProducer())).id();
    }

    /** Has many producers write once each. */
    private void introduce(long firstId, int count) {
        for (long id = firstId; id < firstId + count; id += 2_000) {
            List<ProducerBatch> batches = LongStream.range(id, Math.min(id + 2_000, firstId + count))
                    .mapToObj(producer -> batch(producer, 0, 0, "other"))
                    .toList();
            assertThat(world.await(frontend.call(new Produce(0, batches))).outcomes())
                    .allMatch(outcome -> outcome.refusal() == null);
        }
    }

    /** Returns the refusal, if any. */
    private Optional<ErrorCode> produce(int section, long producer, int sequence, String value) {
        return produce(section, batch(producer, 0, sequence, value));
    }

    private Optional<ErrorCode> produce(int section, ProducerBatch batch) {
        var produced = world.await(frontend.call(new Produce(section, List.of(batch))));
        return Optional.ofNullable(produced.outcomes().get(0).refusal()).map(Failure::code);
    }

    /** Returns a batch with one change for each shard. */
    private ProducerBatch batch(long producer, int epoch, int sequence, String value) {
        ByteWriter changes = new ByteWriter();
        for (int shard = 0; shard < SHARDS; shard++) {
            ChangeFormat.write(changes, Bytes.utf8(keyIn(shard)), Bytes.utf8(value), List.of());
        }
        return new ProducerBatch(orders.id(), 0, producer, epoch, sequence, SHARDS, changes.view());
    }

    /** Returns a batch of records whose values are their timestamps. */
    private ProducerBatch timedBatch(long producer, int epoch, int sequence, long... timestamps) {
        ByteWriter changes = new ByteWriter();
        for (long timestamp : timestamps) {
            Bytes value = Bytes.utf8(Long.toString(timestamp));
            ChangeFormat.writeRecord(changes, Bytes.utf8(keyIn(0)), 0, value, Bytes.EMPTY, Bytes.EMPTY, timestamp);
        }
        return new ProducerBatch(orders.id(), 0, producer, epoch, sequence, timestamps.length, changes.view());
    }

    private static ProducerBatch via(long connection, ProducerBatch batch) {
        return via(connection, false, batch);
    }

    private static ProducerBatch via(long connection, boolean fromJava, ProducerBatch batch) {
        return new ProducerBatch(
                batch.table(),
                batch.stream(),
                batch.producer(),
                batch.epoch(),
                batch.sequence(),
                batch.count(),
                batch.changes(),
                0,
                new ProducerConnection(connection, fromJava ? Client.JAVA : Client.LIBRDKAFKA));
    }

    private String keyIn(int shard) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "key" + i)
                .filter(key -> orders.foundingShardOf(orders.partitionOf(Bytes.utf8(key))) == shard)
                .findFirst()
                .orElseThrow();
    }

    private List<String> valuesIn(int shard) {
        String key = keyIn(shard);
        return read().stream()
                .filter(change -> change.keyText().equals(key))
                .map(Change::valueText)
                .toList();
    }

    private List<Change> read() {
        List<Change> changes = new ArrayList<>();
        try (Reader reader =
                world.await(frontend.openReader(ReadOptions.feed("orders").untilNow()))) {
            world.runUntil(() -> {
                for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                    changes.addAll(batch.changes());
                }
                return reader.isFinished();
            });
        }
        return changes;
    }
}
