package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.SearchTime;
import braid.model.Stamps;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search by time finds the first change, however far its producer's clock was off. */
class TimesTest {
    private static final long ORDERS = PartitionIds.of(0, 1);
    private static final long STOCK = PartitionIds.of(1, 1);
    private static final long FUTURE = 1_000_000;

    private final TestingShard shard = new TestingShard(1, 4);
    private boolean compress;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLoneChangeFromTheFutureIsFoundWithoutReadingTheRest(boolean compress) {
        this.compress = compress;
        writeWindows(100);
        long ofNeighbour = write(ORDERS + 1, FUTURE);
        writeWindows(3);
        long lone = write(ORDERS, FUTURE);
        writeWindows(100);
        long inMemory = write(ORDERS, FUTURE + 1);
        shard.settle();
        shard.restart();
        shard.settle();

        assertThat(search(PartitionSet.of(ORDERS), 0, FUTURE)).hasValue(lone);
        assertThat(search(PartitionSet.ALL, 0, FUTURE)).hasValue(ofNeighbour);
        assertThat(search(PartitionSet.ALL, lone, FUTURE)).hasValue(inMemory);
        assertThat(search(PartitionSet.ALL, 0, FUTURE + 2)).isEmpty();
        assertThat(search(PartitionSet.of(STOCK), 0, FUTURE)).isEmpty();
        assertThat(shard.storage.bytesRead()).isLessThan(shard.storage.bytesStored() / 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeWithoutATimestampHasTheTimeOfItsStamp(boolean compress) {
        this.compress = compress;
        writeWindows(10);
        long untimed = write(ORDERS, null);
        writeWindows(10);
        shard.settle();

        assertThat(search(PartitionSet.of(ORDERS), 0, Stamps.toMillis(untimed))).hasValue(untimed);
        assertThat(search(PartitionSet.of(ORDERS), 0, Stamps.toMillis(untimed) + 1))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatWasTrimmedIsPassedOver(boolean compress) {
        this.compress = compress;
        write(ORDERS, FUTURE);
        writeWindows(4);
        shard.trim(shard.stamp);
        long retained = write(ORDERS, FUTURE);
        writeWindows(4);
        shard.settle();

        assertThat(search(PartitionSet.ALL, 0, FUTURE)).hasValue(retained);
    }

    private OptionalLong search(PartitionSet partitions, long after, long millis) {
        return shard.world.await(
                shard.logs.firstStampReaching(partitions, after, new SearchTime(millis, Stamps.ofMillis(millis))));
    }

    private void writeWindows(int count) {
        for (int i = 0; i < count; i++) {
            write(ORDERS, 1L);
            write(STOCK, 1L);
            shard.seal(false);
        }
    }

    private long write(long partition, @Nullable Long timestamp) {
        ByteWriter change = new ByteWriter();
        Bytes value = Bytes.utf8(shard.world.noise(500));
        Piece.Builder builder = new Piece.Builder(16);
        if (timestamp == null) {
            ChangeFormat.write(change, Bytes.utf8("key"), value, List.of());
        } else {
            ChangeFormat.writeRecord(change, Bytes.utf8("key"), 0, value, Bytes.EMPTY, Bytes.EMPTY, timestamp);
            builder.noteTimestamp(timestamp);
        }
        builder.add(0, partition, 0, 1, change.size());
        Piece piece = compress ? builder.build(change.view()).compressed() : builder.build(change.view());
        long stamp = shard.stamp += Stamps.ofMillis(1);
        shard.apply(logs -> logs.append(stamp, piece));
        return stamp;
    }
}
