package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaChecks.Room;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.WriteProtocol.Written;
import braid.simulation.SimKafkaClient;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer that is not idempotent, whose batches span one shard with room and one without. */
final class KafkaFullDisksTest extends Story {
    private SimKafkaClient client;
    private List<SimNode> full;

    @BeforeEach
    void start() {
        start(6, 2, 20, 1);
        client = new SimKafkaClient(cluster, cluster.newHost("producer"));
        full = cluster.votersOf(1);
    }

    @Test
    void batchIsNotBegunWhileOneOfItsShardsIsFull() {
        fill();
        pass(1);

        assertRefusedWhole();
        makeRoom();
        assertThat(world.await(produce()).errorCode()).isZero();
        assertThat(saved()).isEqualTo(2);
    }

    @Test
    void batchUnderWhichADiskFillsWaitsForRoom() {
        CompletableFuture<PartitionProduceResponse> answer = produceWhileDisksFill();
        pass(1);
        assertThat(answer).isNotDone();
        makeRoom();

        assertThat(world.await(answer).errorCode()).isZero();
        assertThat(saved()).isEqualTo(2);
    }

    @Test
    void batchMayBeSentAgainOnlyIfNoneOfItWasSaved() {
        PartitionProduceResponse first = world.await(produceWhileDisksFill());
        assertThat(Errors.forCode(first.errorCode())).isEqualTo(Errors.INVALID_RECORD);
        assertThat(first.errorMessage()).contains("Only a part", "the disk is full");
        assertRefusedWhole();
        makeRoom();

        assertThat(world.await(produce()).errorCode()).isZero();
        assertThat(saved()).isEqualTo(1 + 2);
    }

    @Test
    void batchIsNotCalledUnsavedIfTheAnswerToAnEarlierCopyWasLost() {
        network.intercept((from, to, envelope, forward) -> {
            if (!(envelope.message() instanceof Written)) {
                forward.accept(envelope, 0);
            }
        });
        CompletableFuture<PartitionProduceResponse> answer = produce(1);
        world.runFor(200_000);
        fill();
        world.runFor(600_000);
        network.intercept(null);

        assertThat(Errors.forCode(world.await(answer).errorCode())).isEqualTo(Errors.REQUEST_TIMED_OUT);
        makeRoom();
        assertThat(saved()).isEqualTo(1);
    }

    /** The shard says that it has room, and has none by the time that this is heard. */
    private CompletableFuture<PartitionProduceResponse> produceWhileDisksFill() {
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, envelope.message() instanceof Room && !from.equals(to) ? 800_000 : 0));
        CompletableFuture<PartitionProduceResponse> answer = produce();
        world.runFor(100_000);
        fill();
        network.intercept(null);
        return answer;
    }

    private void assertRefusedWhole() {
        for (int attempt = 0; attempt < 3; attempt++) {
            PartitionProduceResponse refused = world.await(produce());
            assertThat(Errors.forCode(refused.errorCode())).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
            assertThat(refused.errorMessage()).contains("the disk is full");
        }
    }

    private void fill() {
        full.forEach(node -> node.host.disk().fill(0));
    }

    private void makeRoom() {
        full.forEach(node -> node.host.disk().makeRoom());
        pass(5);
    }

    private long saved() {
        return world.await(cluster.operator.call(new FindOffset(changes.id(), 0, Goal.LATEST, 0)))
                .changes();
    }

    private CompletableFuture<PartitionProduceResponse> produce() {
        return produce(0);
    }

    /** Sends a record for each shard from this one on. */
    private CompletableFuture<PartitionProduceResponse> produce(int firstShard) {
        return client.producePlainly(
                "orders", IntStream.range(firstShard, 2).mapToObj(this::keyIn).toList());
    }
}
