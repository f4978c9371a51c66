package braid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dfuzz.first=SEED -Dfuzz.runs=N} chooses other seeds. */
class ReplicationFuzzTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingCommittedIsLostAndEverythingHeals(boolean hasReaders) {
        long first = Long.getLong("fuzz.first", 0);
        List<AssertionError> failures = LongStream.range(first, first + Long.getLong("fuzz.runs", 200))
                .parallel()
                .mapToObj(seed -> failureOf(seed, hasReaders))
                .filter(Objects::nonNull)
                .toList();
        if (!failures.isEmpty()) {
            List<String> summaries = failures.stream()
                    .limit(20)
                    .map(failure -> failure.getMessage().lines().findFirst().orElse(""))
                    .toList();
            throw new AssertionError(
                    failures.size() + " runs failed:\n" + String.join("\n", summaries), failures.get(0));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {769, 872, 1182})
    void aTornWriteBesideALostDiskLosesNothing(long seed) {
        assertThat(failureOf(seed, false)).isNull();
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new FuzzRun(7).run()).isEqualTo(new FuzzRun(7).run()).isNotEqualTo(new FuzzRun(8).run());
    }

    private static AssertionError failureOf(long seed, boolean hasReaders) {
        try {
            new FuzzRun(seed, hasReaders).run();
            return null;
        } catch (AssertionError | RuntimeException failure) {
            return new AssertionError("-Dfuzz.first=" + seed + ": " + failure.getMessage(), failure);
        }
    }
}
