package braid.simulation.loss;

import static org.assertj.core.api.Assertions.assertThatCode;

import braid.simulation.GroupSetbacks;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class GroupSetbacksTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noGroupSkipsWhenOnlyItsOwnShardIsRecovered(long seed) {
        assertThatCode(() -> GroupSetbacks.run(seed, line -> {})).doesNotThrowAnyException();
    }
}
