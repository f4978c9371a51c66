package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.client.ReadOptions;
import braid.model.ChangeFormat;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limits that docs/kafka.md states for idempotent producers. Each batch here has the very bytes of a sound new one, so it is saved. */
final class KafkaLimitsTest extends Story {
    @BeforeEach
    void start() {
        start(3, 2, 20, 1);
    }

    /** Another send of kafkajs, which hangs at a dead node, holds the number that it took back. */
    @Test
    void aRetryThatComesWithTheNextNumberIsSavedAgain() {
        produce(0, 0, Bytes.utf8("key"), "paid", 1_000);
        produce(0, 1, Bytes.utf8("key"), "paid", 2_000);

        assertThat(values()).containsExactly("paid", "paid");
    }

    @Test
    void aRetryWithoutAKeyThatGoesToAnotherPartitionIsSavedAgain() {
        produce(0, 0, null, "paid", 1_000);
        produce(1, 0, null, "paid", 2_000);

        assertThat(values()).containsExactly("paid", "paid");
    }

    /** Only a frontend compares them, and after a restart or a failover none has seen both. */
    @Test
    void aKeyThatIsSentToTwoPartitionsIsSavedInTheOrderOfArrival() {
        produce(1, 0, Bytes.utf8("key"), "shipped", 2_000);
        produce(0, 0, Bytes.utf8("key"), "placed", 1_000);

        assertThat(values()).containsExactly("shipped", "placed");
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
