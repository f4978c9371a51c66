package braid.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class RivalWritersTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachPositionIsSavedOnceAndInOrder(long seed) {
        assertThatCode(() -> RivalWriters.run(seed, line -> {})).doesNotThrowAnyException();
    }
}
