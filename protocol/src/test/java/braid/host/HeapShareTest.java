package braid.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HeapShareTest {
    private static final long BYTES = 256 << 20;

    private record Filled(long heapBytes, double partInUse) implements Heap {}

    @Test
    void beforeTheHeapIsFullTheSharesAddUpToLessThanIt() {
        Heap heap = new Filled(BYTES, 0.9);

        assertThat(Arrays.stream(HeapShare.values())
                        .mapToLong(share -> share.of(heap))
                        .sum())
                .isLessThan(BYTES);
    }

    @ParameterizedTest
    @EnumSource
    void aShareIsAmpleUntilTheHeapIsCrowdedAndNeverNothing(HeapShare share) {
        long ample = share.ampleOf(new Filled(BYTES, 1));
        long least = share.of(new Filled(BYTES, 1));

        assertThat(share.of(new Filled(BYTES, 0.6))).isEqualTo(ample);
        assertThat(share.of(new Filled(BYTES, 0.75))).isBetween((ample + least) / 2 - 1, (ample + least) / 2 + 1);
        assertThat(least).isBetween(1L, ample);
    }
}
