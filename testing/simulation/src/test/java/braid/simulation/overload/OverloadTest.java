package braid.simulation.overload;

import static braid.simulation.ExpectedToFail.SYMPTOM;
import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** No trouble may make more of itself on 36 nodes that pay for their work. {@link Outcome} has the limits. */
final class OverloadTest {
    @Test
    void withoutTroubleTheBusiestNodesAreAboutHalfBusyAndNothingMoves() {
        Outcome outcome = run("trouble=none", "for=4", "after=2");

        assertThat(outcome.breaches()).isEmpty();
        assertThat(outcome.during()).allSatisfy(second -> {
            assertThat(second.mostBusyPercent).isBetween(40L, 75L);
            assertThat(second.wrongDoubts + second.elections + second.slowNodes).isZero();
        });
    }

    @Test
    void aKilledProxyIsNotDialledAgainAndAgain() {
        assertThat(run("trouble=kill", "for=7").breaches()).isEmpty();
    }

    @Test
    void aZonesLossAndReturnDoNotFeedThemselves() {
        Outcome outcome = run("trouble=cut");

        assertThat(outcome.breaches()).isEmpty();
        assertThat(outcome.longestAtEndMillis()).isLessThan(outcome.longestInTroubleMillis());
        assertThat(outcome.after())
                .allSatisfy(second -> assertThat(second.slowNodes).isZero());
    }

    @Test
    void aFewSlowHostsOnlySlowItDown() {
        assertThat(run("trouble=slow", "for=8").breaches()).isEmpty();
    }

    @Test
    void aQuarterOfTheHostsBeingSlowSetsOffNoStorm() {
        assertThat(run("trouble=slow", "for=8", "slow=9", "by=6").breaches()).isSubsetOf(Outcome.LONG_WAIT);
    }

    /** Which hosts are slow decides it, so one draw of them would pass or fail by luck. */
    @ExpectedToFail
    void aQuarterOfTheHostsBeingSlowKeepsEveryWaitUnderThreeSeconds() {
        for (int seed = 5; seed > 0; seed--) {
            assertThat(run("trouble=slow", "for=8", "slow=9", "by=6", "seed=" + seed)
                            .breaches())
                    .as(SYMPTOM)
                    .doesNotContain(Outcome.LONG_WAIT);
        }
    }

    @Test
    void aLoadPastTheCeilingKeepsItsThroughputAndPasses() {
        assertThat(run("trouble=surge").breaches()).isEmpty();
    }

    private static Outcome run(String... setting) {
        return Trial.run(new Setting(setting));
    }
}
