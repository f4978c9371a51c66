package braid.simulation.kafka.produce;

import static braid.simulation.HandProducer.record;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.ReadOptions;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Finding;
import braid.simulation.HandProducer;
import braid.simulation.SimKafkaProducer.Library;
import braid.simulation.Story;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More idempotent Kafka producers than an intake can remember, each of which writes once to every partition. */
final class BriefProducersTest extends Story {
    private static final int PARTITIONS = 512;
    private static final int FITTING = 16_384 / PARTITIONS;

    @BeforeEach
    void start() {
        start(3, 1, 20, 1);
        world.await(cluster.operator.admin().createPinnedTable("events", PARTITIONS));
    }

    @Test
    void thoseThatHaveClosedMakeRoomWhileAQuietOneStaysKnownAndNoRetryIsSavedTwice() {
        HandProducer quiet = newProducer();
        assertThat(writeEverywhere(quiet)).isEqualTo(Errors.NONE);
        HandProducer returning = newProducer();
        assertThat(writeEverywhere(returning)).isEqualTo(Errors.NONE);
        returning.reconnect(1);

        for (int made = 0; made < 4 * FITTING; made++) {
            HandProducer brief = newProducer();
            assertThat(writeEverywhere(brief)).isEqualTo(Errors.NONE);
            brief.client.close();
            pass(1);
        }

        assertThat(writeEverywhere(quiet)).as("a retry").isEqualTo(Errors.NONE);
        assertThat(writeEverywhere(returning))
                .as("the retry of one that seemed gone")
                .isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
        assertThat(read(ReadOptions.feed("events").untilNow()).size()).isEqualTo((2 + 4 * FITTING) * PARTITIONS);
        assertThat(ailments()).doesNotContain(Ailment.PRODUCERS_WAITING);
    }

    @Test
    void whileAllAreOpenANewOneWaitsAndTheDoctorSaysSo() {
        List<HandProducer> open =
                IntStream.range(0, FITTING).mapToObj(made -> newProducer()).toList();
        open.forEach(producer -> assertThat(writeEverywhere(producer)).isEqualTo(Errors.NONE));
        HandProducer late = newProducer();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(writeEverywhere(late)).isEqualTo(Errors.REQUEST_TIMED_OUT);
            pass(1);
        }
        assertThat(ailments()).contains(Ailment.PRODUCERS_WAITING);

        open.get(0).client.close();
        pass(1);
        writeEverywhere(late);

        assertThat(writeEverywhere(late)).isEqualTo(Errors.NONE);
    }

    @Test
    void anIntakeThatNobodyWritesToGivesUpTheHeapThatAnotherNeeds() {
        for (int made = 0; made < 8; made++) {
            assertThat(writeEverywhere(newProducer())).isEqualTo(Errors.NONE);
        }
        cluster.nodes.forEach(node -> node.host.setHeapBytes(6 << 20));
        pass(1);
        HandProducer late = newProducer();
        var batch = late.numbered(0, 0, record(1, "key", "value"));
        assertThat(world.await(late.send(HandProducer.to("orders", 0, batch))).errorCode())
                .isEqualTo(Errors.REQUEST_TIMED_OUT.code());

        world.runFor(Duration.ofMinutes(16));
        late.reconnect(0);

        assertThat(world.await(late.send(HandProducer.to("orders", 0, batch))).errorCode())
                .isZero();
    }

    private HandProducer newProducer() {
        return new HandProducer(cluster, Library.JAVA.software, 0);
    }

    /** Returns the answer for the first partition. */
    private Errors writeEverywhere(HandProducer producer) {
        var batches = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new PartitionProduceData()
                        .setIndex(partition)
                        .setRecords(producer.numbered(0, 0, record(producer.begunMillis, "", "value"))))
                .toList();
        var answer = producer.send(new TopicProduceData().setName("events").setPartitionData(batches));
        return Errors.forCode(world.await(answer).errorCode());
    }

    private List<Ailment> ailments() {
        return world.await(cluster.operator.call(new Diagnose())).findings().stream()
                .map(Finding::ailment)
                .toList();
    }
}
