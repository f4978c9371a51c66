package braid.simulation.group;

import static org.assertj.core.api.Assertions.assertThatCode;

import braid.simulation.BadChanges;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class BadChangesTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void groupsPassOverBadChangesAndNoOthers(long seed) {
        assertThatCode(() -> BadChanges.run(seed, line -> {})).doesNotThrowAnyException();
    }
}
