package braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TempoTest {
    private final Tempo tempo = new Tempo();

    @Test
    void theTickDoublesWithTheClientsUpToALimit() {
        assertThat(IntStream.of(0, 20, 21, 40, 41, 5000).mapToLong(tempo::tickMicros))
                .containsExactly(5_000L, 5_000L, 10_000L, 10_000L, 20_000L, 20_000L);
    }

    @Test
    void aClientThatComesAndGoesDoesNotChangeItBackAndForth() {
        assertThat(IntStream.of(41, 40, 41, 30, 26, 3).mapToLong(tempo::tickMicros))
                .containsExactly(20_000L, 20_000L, 20_000L, 20_000L, 10_000L, 5_000L);
    }
}
