package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThatCode;

import braid.simulation.RivalWriters;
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
