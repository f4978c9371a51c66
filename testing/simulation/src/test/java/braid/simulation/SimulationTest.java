package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The quick, fixed set of runs. {@code ./braid simulate} runs more. */
class SimulationTest {
    @Test
    void everyPromiseHoldsUnderRandomFaults() {
        List<Campaign.Failure> failures = new ArrayList<>();
        Campaign.Totals totals = Campaign.run(1, 100, 2, line -> {}, failures::add);
        assertThat(failures).isEmpty();
        assertThat(totals.writes()).isGreaterThanOrEqualTo(100 * 1_000);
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
