package braid.simulation.kafka.loss;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.link.LinkProtocol.Failure;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.simulation.ForcedRecovery;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotent Kafka producer writes to shard 1 through the intake of shard 2, which is on other nodes. */
final class LostBatchesTest extends Story {
    private static final int INTAKE = 2;

    /** With so many marks, those that have been idle for 15 minutes are forgotten. */
    private static final int CROWD = 9_000;

    private long producer;

    @BeforeEach
    void startCluster() {
        start(9, 3, 30, 1);
        producer = newProducer();
    }

    @Test
    void aRetryIsNotCalledSavedByAnIntakeThatHasNotHeardOfItsLoss() {
        SimNode survivor = saveWithoutASurvivor();
        List<SimNode> intake = cluster.replicasOf(INTAKE);
        keepCatalogFrom(intake, "Greeted"); // A node that wakes asks around.
        intake.forEach(node -> node.host.pause());
        recoverFrom(survivor);
        intake.forEach(node -> node.host.resume());
        pass(1);
        leaderOf(INTAKE);

        assertThat(produce(0, 0)).contains(ErrorCode.UNAVAILABLE);
        network.intercept(null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuietProducerIsToldOfItsLoss(boolean forgotten) {
        recoverFrom(saveWithoutASurvivor());
        keepQuiet(forgotten);

        assertThat(untilAnswered(0, 1)).contains(ErrorCode.FENCED);
    }

    @Test
    void aProducerIsToldOfItsLossInAPartitionThatItBeginsAndANewOneIsNot() {
        Table others = cluster.createTable("others", 30, "");
        recoverFrom(saveWithoutASurvivor());

        assertThat(produceTo(others, producer, 0, 1)).contains(ErrorCode.FENCED);
        assertThat(produceTo(others, producer, 0, 0)).contains(ErrorCode.FENCED);
        assertThat(produceTo(others, producer, 0, 0)).as("a retry").contains(ErrorCode.FENCED);
        assertThat(produceTo(others, producer, 1, 0)).contains(ErrorCode.FENCED);
        assertThat(produceTo(others, newProducer(), 0, 0)).isEmpty();
        assertThat(read(ReadOptions.feed("others").untilNow())).hasSize(1);
    }

    /** An intake that has had no batch yet learns of both recoveries at once. */
    @Test
    void aProducerThatBeganBetweenTheIntakesRecoveryAndAnotherIsTold() {
        recoverFrom(followerOf(INTAKE), INTAKE);
        producer = newProducer();
        recoverFrom(followerOf(1));

        assertThat(produce(0, 0)).contains(ErrorCode.FENCED);
        assertThat(produce(1, 0)).contains(ErrorCode.FENCED);
        producer = newProducer();
        assertThat(produce(0, 0)).isEmpty();
    }

    @Test
    void aProducerThatBeganAfterALossGoesOnAfterItIsForgotten() {
        recoverFrom(saveWithoutASurvivor());
        assertThat(untilAnswered(0, 1)).contains(ErrorCode.FENCED);
        producer = newProducer();
        assertThat(produce(1, 0, "new")).isEmpty();
        keepQuiet(true);

        assertThat(produce(1, 1, "newer")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theLateRetryOfAForgottenProducerIsNotSavedAgain(int epoch) {
        assertThat(produce(0, 0)).isEmpty();
        keepQuiet(true);

        assertThat(produce(epoch, 0)).contains(ErrorCode.WRITER_FORGOTTEN);
        assertThat(read(ReadOptions.feed("changes").untilNow()))
                .filteredOn(change -> change.valueText().equals("value"))
                .hasSize(1);
    }

    private SimNode saveWithoutASurvivor() {
        SimNode survivor = followerOf(1);
        network.isolate(survivor.name());
        assertThat(produce(0, 0)).isEmpty();
        return survivor;
    }

    private void recoverFrom(SimNode survivor) {
        recoverFrom(survivor, 1);
    }

    private void recoverFrom(SimNode survivor, int shard) {
        cluster.replicasOf(shard).stream().filter(node -> node != survivor).forEach(node -> node.host.crash());
        network.blackHoleConnections(survivor.name());
        network.heal();
        pass(3);
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), shard));
        pass(2);
    }

    /** Only others write, for 17 minutes. */
    private void keepQuiet(boolean amongACrowd) {
        for (int sent = 0; amongACrowd && sent < CROWD; sent += 1_000) {
            long first = newProducer();
            send(LongStream.range(first, first + 1_000)
                    .mapToObj(other -> batch(other, 0, 0, "other"))
                    .toList());
        }
        pass(17 * 60);
        assertThat(send(List.of(batch(newProducer(), 0, 0, "other")))).isEmpty();
    }

    private Optional<ErrorCode> untilAnswered(int epoch, int sequence) {
        Optional<ErrorCode> refusal = produce(epoch, sequence);
        for (int tries = 0; tries < 20 && refusal.equals(Optional.of(ErrorCode.OUT_OF_ORDER)); tries++) {
            pass(1);
            refusal = produce(epoch, sequence);
        }
        return refusal;
    }

    private long newProducer() {
        return world.await(cluster.operator.call(new NewProducer())).id();
    }

    private Optional<ErrorCode> produce(int epoch, int sequence) {
        return produce(epoch, sequence, "value");
    }

    private Optional<ErrorCode> produce(int epoch, int sequence, String value) {
        return send(List.of(batch(producer, epoch, sequence, value)));
    }

    private Optional<ErrorCode> produceTo(Table table, long id, int epoch, int sequence) {
        Bytes record = batch(id, epoch, sequence, "value").changes();
        return send(List.of(new ProducerBatch(table.id(), 0, id, epoch, sequence, 1, record)));
    }

    /** Returns the first batch's refusal, if any. */
    private Optional<ErrorCode> send(List<ProducerBatch> batches) {
        var produced = world.await(cluster.operator.call(new Produce(INTAKE, batches)));
        return Optional.ofNullable(produced.outcomes().get(0).refusal()).map(Failure::code);
    }

    private ProducerBatch batch(long id, int epoch, int sequence, String value) {
        ByteWriter record = new ByteWriter();
        ChangeFormat.write(record, Bytes.utf8(keyIn(1)), Bytes.utf8(value), List.of());
        return new ProducerBatch(orders.id(), 0, id, epoch, sequence, 1, record.view());
    }
}
