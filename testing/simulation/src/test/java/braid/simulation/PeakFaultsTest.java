package braid.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The longest wait through a fault at peak load, and through its end. */
final class PeakFaultsTest extends PeakStory {
    @ParameterizedTest
    @CsvSource(textBlock = """
            KILLED, LEADER, 200
            PAUSED, LEADER, 400
            PAUSED, PROXY, 150
            NARROW_LINK, LEADER, 500
            NARROW_LINK, PROXY, 150
            NARROW_LINK, RELAY, 400
            DELAYED, LEADER, 500
            DELAYED_AND_FULL, LEADER, 500
            DELAYED, PROXY, 150
            ZONE_CUT_OFF, LEADER, 500
            """)
    void theWaitStaysShort(Fault fault, Role role, int millis) {
        startAtPeak();

        begin(fault, nodeWith(role));

        assertThat(stopwatch.longestWaitIn(Duration.ofMillis(2_500))).isLessThan(Duration.ofMillis(millis));
        heal();
        assertThat(stopwatch.longestWaitIn(Duration.ofMillis(1_500))).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void aHiccupThatAllNodesShareMovesNothingAndCostsLittleMoreThanItsLength() {
        startAtPeak();
        long elections = elections();

        begin(Fault.ALL_PAUSED, node(0));
        world.schedule(1_000_000, this::heal);

        assertThat(stopwatch.longestWaitIn(Duration.ofSeconds(4))).isLessThan(Duration.ofMillis(1_200));
        assertThat(elections()).isEqualTo(elections);
        assertThat(sum(node -> node.counter("slow_spells_total"))).isZero();
    }
}
