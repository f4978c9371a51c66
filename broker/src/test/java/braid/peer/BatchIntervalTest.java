package braid.peer;

import static braid.peer.BatchInterval.needed;
import static braid.peer.BatchInterval.next;
import static braid.peer.BatchInterval.reserve;
import static braid.peer.BatchInterval.smoothed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    /** A node whose loop does all its work, and whose tick follows its measurements two periods late. */
    private static final class Node {
        long tick;
        long decided;
        double average;

        Node(long tick) {
            this.tick = tick;
            this.decided = tick;
            this.average = tick;
        }

        /** Returns the tick of each of so many periods, at a share of other work and a cost for each round. */
        List<Long> run(int periods, double otherWork, double roundMicros, double pricedMicros) {
            List<Long> ticks = new ArrayList<>();
            for (int period = 0; period < periods; period++) {
                double busy = Math.min(1, otherWork + roundMicros / tick);
                average = smoothed(average, needed(tick, busy, 0, pricedMicros / tick / busy, 0), tick);
                tick = decided;
                decided = next(decided, (long) average);
                ticks.add(tick);
            }
            return ticks;
        }

        long settle(double otherWork, double roundMicros) {
            run(100, otherWork, roundMicros, roundMicros);
            return tick;
        }
    }

    @Test
    void aTickHasRoomForItsRoundAndTwoThirdsMoreBesideTheOtherWork() {
        assertThat(new Node(2_000).settle(0, 3_000)).isBetween(4_500L, 6_000L);
        assertThat(new Node(20_000).settle(0, 3_000)).isBetween(4_500L, 6_000L);
        assertThat(new Node(2_000).settle(0.5, 3_000)).isBetween(8_000L, 12_500L);
    }

    @Test
    void aMachineThatIsFullOfRoundsIsKeptHalfIdle() {
        assertThat(needed(10_000, 0.1, 0.5, 1, 0)).isCloseTo(10_000, within(1.0));
    }

    @Test
    void aNodeWithAMachineToItselfMayFillThreeQuartersWhateverItsHostWithholds() {
        assertThat(needed(10_000, 0.1, BatchInterval.busyIfAlone(0.95, 0.2), 1, 0))
                .isCloseTo(10_000, within(1.0));
    }

    @Test
    void aNodeThatIsFullOfOtherWorkDoesNotLengthenTheTickForCheapRounds() {
        assertThat(new Node(20_000).settle(1, 100)).isEqualTo(2_000);
        assertThat(new Node(2_000).settle(1, 3_000)).isGreaterThan(15_000);
    }

    @Test
    void aSuddenLoadAndItsEndAreFollowedInAFewPeriods() {
        Node node = new Node(2_000);
        assertThat(node.run(5, 0.2, 4_000, 4_000)).last().matches(tick -> tick >= 5_000);
        node.settle(0.2, 4_000);
        assertThat(node.run(3, 0, 200, 200)).last().isEqualTo(2_000L);
    }

    /** A process that is stopped four fifths of the time uses little CPU. */
    @Test
    void aLeaderThatIsBehindGetsALongTickThoughItSeemsIdle() {
        assertThat(next(3_000, (long) needed(3_000, 0.2, 0.1, 0.5, 90_000))).isEqualTo(20_000);
    }

    @Test
    void onlyHundredsOfShardsOnAMachineLengthenItBeyondTwentyMilliseconds() {
        assertThat(needed(20_000, 1, 1, 1, 1e6)).isEqualTo(20_000);
        assertThat(reserve(6, false)).isEqualTo(2_000);
        assertThat(reserve(6, true)).isEqualTo(14_000);
        assertThat(reserve(3 * 48, false)).isEqualTo(10_000);
        assertThat(reserve(3 * 96, false)).isEqualTo(20_000);
        assertThat(reserve(3 * 96, true)).isEqualTo(20_000);
        assertThat(reserve(3 * 960, false)).isEqualTo(40_000);
    }

    @Test
    void aLoadThatNeedsTheLongestTickGetsIt() {
        assertThat(next(18_000, 20_000)).isEqualTo(20_000);
    }

    @Test
    void theTickComesToRestFromAnyStartUnderAnySteadyLoadAndWrongPrices() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            double round = 50 + random.nextInt(10_000);
            Node node = new Node(2_000 + 500L * random.nextInt(37));
            List<Long> ticks = node.run(240, random.nextDouble(), round, round * (0.3 + 2.7 * random.nextDouble()));
            assertThat(ticks.subList(120, 240)).as("run %d: %s", run, ticks).containsOnly(node.tick);
        }
    }
}
