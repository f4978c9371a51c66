package braid.simulation.write;

import static org.assertj.core.api.Assertions.assertThatCode;

import braid.simulation.DroppedNames;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class DroppedNamesTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasAnsweredAsSavedSinceTheLossIsInTheTableOnce(long seed) {
        assertThatCode(() -> DroppedNames.run(seed, line -> {})).doesNotThrowAnyException();
    }
}
