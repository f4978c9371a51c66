package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

/** A worker joins while nodes restart just after a restore. The test replays a run, so any change to the system can alter it. */
final class RestoredWorkerTest {
    @ExpectedToFail
    void itIsNotToldThatTheNodesAreOfTwoRestores() {
        Throwable failure = catchThrowable(() -> Simulation.run(65_016_948, line -> {}));

        assertThat(String.valueOf(failure)).as(ExpectedToFail.SYMPTOM).doesNotContain("another restore of that name");
        assertThat(failure).isNull();
    }
}
