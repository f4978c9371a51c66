package braid.simulation.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.simulation.ExpectedToFail;
import braid.simulation.Story;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** Idempotent producers whose retry, or whose overtaken batch, has the very bytes of a sound new one. */
final class KafkaLimitsTest extends Story {
    @BeforeEach
    void start() {
        start(3, 2, 20, 1);
    }

    /** Another send of kafkajs, which hangs at a dead node, holds the number that it took back. */
    @ExpectedToFail
    void aRetryThatComesWithTheNextNumberIsSavedOnce() {
        produce(0, 0, Bytes.utf8("key"), "paid", 1_000);
        produce(0, 1, Bytes.utf8("key"), "paid", 2_000);

        assertThat(values()).containsOnly("paid").hasSizeLessThan(3);
        assertThat(values()).as(ExpectedToFail.SYMPTOM).hasSize(1);
    }

    @ExpectedToFail
    void aRetryWithoutAKeyThatGoesToAnotherPartitionIsSavedOnce() {
        produce(0, 0, null, "paid", 1_000);
        produce(1, 0, null, "paid", 2_000);

        assertThat(values()).containsOnly("paid").hasSizeLessThan(3);
        assertThat(values()).as(ExpectedToFail.SYMPTOM).hasSize(1);
    }

    /** Only a frontend compares them, and after a restart or a failover none has seen both. */
    @ExpectedToFail
    void aKeyThatIsSentToTwoPartitionsEndsOnItsLastValue() {
        produce(1, 0, Bytes.utf8("key"), "shipped", 2_000);
        produce(0, 0, Bytes.utf8("key"), "placed", 1_000);

        assertThat(values()).containsOnlyOnce("shipped").doesNotHaveDuplicates();
        assertThat(values()).as(ExpectedToFail.SYMPTOM).endsWith("shipped");
    }

    /** Each of the producer's partitions rises in time, as it would on Kafka. */
    @ExpectedToFail
    void aBackfillKeepsTheOrderOfItsTimestamps() {
        produce(0, 0, Bytes.utf8("one"), "monday", 1_000);
        produce(0, 1, Bytes.utf8("one"), "wednesday", 3_000);
        produce(1, 0, Bytes.utf8("other"), "tuesday", 2_000);

        assertThat(values()).containsExactlyInAnyOrder("monday", "tuesday", "wednesday");
        assertThat(values()).as(ExpectedToFail.SYMPTOM).endsWith("wednesday");
    }

    private void produce(int partition, int sequence, @Nullable Bytes key, String value, long timestamp) {
        ByteWriter record = new ByteWriter();
        ChangeFormat.writeRecord(record, key, partition, Bytes.utf8(value), Bytes.EMPTY, Bytes.EMPTY, timestamp);
        var batch = new ProducerBatch(orders.id(), partition, 1, 0, sequence, 1, record.view());
        world.await(cluster.operator.call(new Produce(0, List.of(batch))));
    }

    private List<String> values() {
        return read(ReadOptions.feed("changes").untilNow()).stream()
                .map(Change::valueText)
                .toList();
    }
}
