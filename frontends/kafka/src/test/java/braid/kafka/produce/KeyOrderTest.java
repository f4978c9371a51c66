package braid.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.kafka.produce.KeyOrder.Sent;
import braid.model.ChangeFormat;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Between two records of a key, another producer sends far more keys than the frontend remembers. */
class KeyOrderTest {
    private static final long PRODUCER = 1;

    private final KeyOrder order = new KeyOrder();
    private final Set<Long> ended = new HashSet<>();
    private long connections;

    @Test
    void producerThatMovesKeysIsRefusedThoughItsKeyWasDisplaced() {
        moveAKey();
        assertThat(send(PRODUCER, "order", 1, 20, completedFuture(true))).isNull();
        flood();

        assertThatThrownBy(() -> send(PRODUCER, "order", 0, 19, completedFuture(true)))
                .hasMessageContaining("sends each key to one partition");
        assertThat(send(PRODUCER, "order", 0, 21, completedFuture(true))).isNull();
    }

    @Test
    void theRefusalNamesTheCauseForAMirrorToo() {
        assertThat(send(PRODUCER, "order", 1, 20, completedFuture(true))).isNull();

        assertThatThrownBy(() -> send(PRODUCER, "order", 0, 19, completedFuture(true)))
                .hasMessageContaining("partitions 1 and 0")
                .hasMessageContaining("If this is MirrorMaker, the source topic has the key in two partitions");
    }

    @Test
    void producerThatMovesKeysWaitsForItsDisplacedRecord() {
        moveAKey();
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        assertThat(send(PRODUCER, "order", 1, 20, saved)).isNull();
        flood();

        assertThat(send(PRODUCER, "order", 0, 21, completedFuture(true))).isSameAs(saved);
        saved.complete(true);
        assertThat(send(PRODUCER, "order", 0, 21, completedFuture(true))).isNull();
    }

    @Test
    void producerThatKeepsEachKeyInOnePartitionMayHaveAnyTimestamps() {
        assertThat(send(PRODUCER, "order", 1, 20, new CompletableFuture<>())).isNull();
        flood();

        assertThat(send(PRODUCER, "order", 1, 5, completedFuture(true))).isNull();
        assertThat(send(PRODUCER, "another", 0, 5, completedFuture(true))).isNull();
    }

    @Test
    void aMovedKeyIsNotHeldAgainstTheNextConnection() {
        moveAKey();
        connections++;

        assertThatNewKeysOfOneMomentPass();
    }

    @Test
    void norAgainstEitherOfTwoProgramsThatPlaceItDifferently() {
        assertThat(send(PRODUCER, "moved", 0, 1, completedFuture(false))).isNull();
        connections++;
        assertThat(send(PRODUCER, "moved", 1, 2, completedFuture(true))).isNull();

        assertThatNewKeysOfOneMomentPass();
    }

    @Test
    void aBackfillCanBeRunAgainWithAnotherPartitionerOnceTheFirstRunHasEnded() {
        assertThat(send(PRODUCER, "order", 0, 20, completedFuture(true))).isNull();
        connections++;
        assertThatThrownBy(() -> send(PRODUCER, "order", 1, 20, completedFuture(true)))
                .hasMessageContaining("partitions 0 and 1");

        ended.add(PRODUCER);

        assertThat(send(PRODUCER, "order", 1, 20, completedFuture(true))).isNull();
    }

    private void assertThatNewKeysOfOneMomentPass() {
        for (int key = 0; key < 20_000; key++) {
            assertThat(send(PRODUCER, "new" + key, 0, 3, completedFuture(true))).isNull();
        }
    }

    private void moveAKey() {
        assertThat(send(PRODUCER, "moved", 0, 1, completedFuture(true))).isNull();
        assertThat(send(PRODUCER, "moved", 1, 2, completedFuture(true))).isNull();
    }

    private void flood() {
        for (int key = 0; key < 2_000_000; key++) {
            assertThat(send(PRODUCER + 1, "key" + key, 0, 0, completedFuture(true)))
                    .isNull();
        }
    }

    private @Nullable CompletableFuture<?> send(
            long producer, String key, int partition, long timestamp, CompletableFuture<Boolean> saved) {
        ByteWriter record = new ByteWriter();
        ChangeFormat.writeRecord(record, Bytes.utf8(key), 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, timestamp);
        long connection = producer + (connections << Integer.SIZE);
        return order.admit(
                new Sent(producer, connection, () -> ended.contains(connection), partition, saved), record.view());
    }
}
