package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick, fixed set of runs. {@code ./braid simulate} runs more. */
class SimulationTest {
    private static final int RUNS = 25;

    @ParameterizedTest
    @ValueSource(longs = {1, 1 + RUNS, 1 + 2 * RUNS, 1 + 3 * RUNS})
    void everyPromiseHoldsUnderRandomFaults(long firstSeed) {
        List<Campaign.Failure> failures = new ArrayList<>();
        Campaign.Totals totals = Campaign.run(firstSeed, RUNS, 4, line -> {}, failures::add, progress -> {});
        assertThat(failures).isEmpty();
        assertThat(totals.writes()).isGreaterThanOrEqualTo(RUNS * 1_000);
        assertThat(totals.deliveries()).isGreaterThan(totals.writes());
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 101; seed <= 110; seed++) {
            assertThat(Simulation.run(seed, line -> {}))
                    .as("seed %d", seed)
                    .isEqualTo(Simulation.run(seed, line -> {}));
        }
    }
}
