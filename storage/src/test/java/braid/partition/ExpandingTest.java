package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.PartitionSet;
import braid.model.Position;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A small window can expand to any size. Here each piece has a small run, and a large one that compresses to nothing. */
class ExpandingTest {
    private static final int ENTRIES = 100;
    private static final long MOST_BYTES = 32 << 20;
    private static final PartitionSet SMALL = PartitionSet.of(1);
    private static final PartitionSet LARGE = PartitionSet.of(2);

    private final TestingShard shard = new TestingShard(1, 4);

    @BeforeEach
    void writeOneWindow() {
        for (int i = 0; i < ENTRIES; i++) {
            shard.stamp++;
            shard.append(List.of(shard.run(1, 1, 10, 10), shard.run(2, 1, 1 << 20, 10)), true);
        }
    }

    @Test
    void aReadOfMemoryStopsOnceItHasExpandedMuchThatItDoesNotWant() {
        assertExpandsLittle(() -> shard.logs.read(SMALL, Position.START, shard.stamp, 1 << 20));
        assertThat(shard.read(SMALL, Position.START)).isEqualTo(shard.twin.read(SMALL, Position.START, shard.stamp));
    }

    @Test
    void aReadOfHistoryExpandsOnlyThePartOfAWindowThatItKeeps() {
        makeHistory();
        for (PartitionSet partitions : List.of(SMALL, LARGE)) {
            assertExpandsLittle(() -> shard.logs.read(partitions, Position.START, shard.stamp, 1 << 20));
            assertThat(shard.read(partitions, Position.START))
                    .isEqualTo(shard.twin.read(partitions, Position.START, shard.stamp));
        }
    }

    @Test
    void aCountExpandsNothing() {
        makeHistory();
        assertThat(assertExpandsLittle(() -> shard.logs.countThrough(LARGE, 3))).isEqualTo(3);
    }

    private void makeHistory() {
        shard.seal(false);
        shard.writeWindows(2, 3);
    }

    /** The simulated workers run on this thread. */
    private <T> T assertExpandsLittle(Supplier<CompletableFuture<T>> request) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        T answer = shard.world.await(request.get());
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(MOST_BYTES);
        return answer;
    }
}
