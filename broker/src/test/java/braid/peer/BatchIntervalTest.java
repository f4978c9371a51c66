package braid.peer;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Tuning;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    private final BatchInterval batchInterval = new BatchInterval();

    @Test
    void theTickDoublesWithTheClientsUpToALimit() {
        assertThat(IntStream.of(0, 20, 21, 40, 41, 5000).mapToLong(batchInterval::forClients))
                .containsExactly(5_000L, 5_000L, 10_000L, 10_000L, 20_000L, 20_000L);
    }

    @Test
    void manyShardsLengthenTheTickThatTheBeatAsksFor() {
        assertThat(IntStream.of(12, 13, 48, 49)
                        .mapToLong(shards -> BatchInterval.tickMicros(Tuning.DEFAULT, shards, 3, 0)))
                .containsExactly(5_000L, 10_000L, 10_000L, 20_000L);
        assertThat(BatchInterval.tickMicros(Tuning.DEFAULT, 12, 3, 20_000)).isEqualTo(20_000);
    }

    @Test
    void aLargeClusterWithManyShardsForEachNodeTicksHalfAsOften() {
        assertThat(BatchInterval.tickMicros(Tuning.DEFAULT, 576, 48, 20_000)).isEqualTo(40_000);
        assertThat(BatchInterval.tickMicros(Tuning.DEFAULT, 576, 72, 20_000)).isEqualTo(20_000);
        assertThat(BatchInterval.tickMicros(Tuning.DEFAULT, 192, 6, 20_000)).isEqualTo(20_000);
    }

    @Test
    void aClientThatComesAndGoesDoesNotChangeItBackAndForth() {
        assertThat(IntStream.of(41, 40, 41, 30, 26, 3).mapToLong(batchInterval::forClients))
                .containsExactly(20_000L, 20_000L, 20_000L, 20_000L, 10_000L, 5_000L);
    }
}
