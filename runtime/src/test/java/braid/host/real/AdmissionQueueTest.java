package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.MemoryUse;
import braid.host.NodeMemory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class AdmissionQueueTest {
    private static final long MIB = 1 << 20;

    private long nanos;
    private final NodeMemory memory = new NodeMemory(256 * MIB);

    /** It has 16 MiB, and as much again for overdue work. */
    private final AdmissionQueue queue = new AdmissionQueue(memory.pool(MemoryUse.REQUESTS), () -> nanos);

    @Test
    void eachGreedyAccountGetsHalfOfWhatIsLeft() {
        assertThat(List.of("a", "b", "c"))
                .map(account -> granted(flood(account)))
                .containsExactly(8L, 4L, 2L);
        assertThat(queue.reserve("light", MIB).isGranted()).isTrue();
    }

    @Test
    void workStartsInOrderOfArrivalAndOnlySmallWorkPasses() {
        var first = queue.reserve("a", 8 * MIB);
        queue.reserve("b", 6 * MIB);
        var large = queue.reserve("c", 4 * MIB);
        var later = queue.reserve("d", MIB);

        assertThat(granted(List.of(large, later))).isZero();
        assertThat(queue.reserve("e", 1000).isGranted()).isTrue();
        first.close();
        assertThat(granted(List.of(large, later))).isEqualTo(2);
    }

    @Test
    void workThatIsLargerThanTheRoomRunsOneAtATimeBesideTheRest() {
        var first = queue.reserve("a", 70 * MIB);
        var second = queue.reserve("b", 70 * MIB);
        nanos += 2_000_000_000L;

        assertThat(List.of(first, second, queue.reserve("c", MIB)))
                .map(each -> each.isGranted())
                .containsExactly(true, false, true);
        first.close();
        assertThat(second.isGranted()).isTrue();
    }

    @Test
    void workThatFitsTheRoomDoesNotQueueWithWorkThatIsLarger() {
        queue.reserve("a", 70 * MIB);
        queue.reserve("b", 70 * MIB);

        assertThat(queue.reserve("c", 10 * MIB).isGranted()).isTrue();
    }

    @Test
    void anAccountWhoseWorkNeverEndsLeavesRoomForGood() {
        var stuck = flood("stuck");
        for (int second = 0; second < 20; second++) {
            nanos += 1_000_000_000;
            assertThat(granted(stuck)).isLessThanOrEqualTo(24);
        }

        assertThat(stuck.get(99).stalledNanos()).isGreaterThan(15_000_000_000L);
        assertThat(granted(flood("healthy"))).isEqualTo(4);
    }

    @Test
    void otherUsesOfTheHeapLeaveOnlyTheFloor() {
        List.of(MemoryUse.KEPT_LOG, MemoryUse.WINDOWS)
                .forEach(use -> memory.pool(use).set(64 * MIB));
        var writes = flood("a");
        assertThat(granted(writes)).isEqualTo(1);

        memory.pool(MemoryUse.KEPT_LOG).set(0);
        memory.pool(MemoryUse.WINDOWS).set(0);
        assertThat(granted(writes)).isEqualTo(8);
        writes.forEach(each -> each.close());
        assertThat(memory.used()).isZero();
    }

    private List<AdmissionQueue.Reservation> flood(String account) {
        return Stream.generate(() -> queue.reserve(account, MIB)).limit(100).toList();
    }

    private static long granted(List<AdmissionQueue.Reservation> reservations) {
        return reservations.stream().filter(each -> each.isGranted()).count();
    }
}
