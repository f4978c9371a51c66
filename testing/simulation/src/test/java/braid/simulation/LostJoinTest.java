package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

/** An HTTP worker joins while a forced recovery loses its group. The test replays a run, so any change to the system can alter it. */
final class LostJoinTest {
    @ExpectedToFail
    void aJoinThatNamesItsStartIsNotToldToNameOne() {
        Throwable failure = catchThrowable(() -> Simulation.run(65_014_898, line -> {}));

        assertThat(String.valueOf(failure)).as(ExpectedToFail.SYMPTOM).doesNotContain("must say where it starts");
        assertThat(failure).isNull();
    }
}
