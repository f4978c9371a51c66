package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaProtocol.Produced;
import braid.simulation.HandProducer;
import braid.simulation.SimNode;
import braid.simulation.Story;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A batch is saved though its producer is told to retry it, and the next is already on its way. */
final class RetriedOffsetsTest extends Story {
    private HandProducer producer;

    /** It would take a success of the second for that of the first, and report the first without an offset. */
    @Test
    void librdkafkaRetriesBothBatchesAndGetsTheirOffsets() {
        timeOutASavedBatch("librdkafka");

        assertThat(send(2).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());

        assertThat(List.of(send(1), send(2), send(3)))
                .extracting(PartitionProduceResponse::baseOffset)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void javaGetsTheSecondOffsetAtOnce() {
        timeOutASavedBatch("apache-kafka-java");

        assertThat(send(2).baseOffset()).isEqualTo(2);
    }

    private void timeOutASavedBatch(String software) {
        start(3, 1, 4, 1);
        world.await(cluster.operator.admin().createPinnedTable("events", 1));
        SimNode frontend = followerOf(0);
        producer = new HandProducer(cluster, software, frontend.id());
        assertThat(send(0).baseOffset()).isZero();
        network.intercept((from, to, envelope, forward) ->
                forward.accept(envelope, envelope.message() instanceof Produced ? 3_000_000 : 0));
        assertThat(send(1).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        network.intercept(null);
        pass(3);
    }

    private PartitionProduceResponse send(int sequence) {
        return world.await(producer.send(HandProducer.to(
                "events", 0, producer.numbered(0, sequence, HandProducer.record(sequence, "key", "value")))));
    }
}
