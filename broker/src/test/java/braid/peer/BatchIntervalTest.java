package braid.peer;

import static braid.peer.BatchInterval.needed;
import static braid.peer.BatchInterval.next;
import static braid.peer.BatchInterval.reserve;
import static braid.peer.BatchInterval.smoothed;
import static braid.peer.BatchInterval.wantedFor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import braid.link.LinkProtocol.Load;
import braid.peer.CommitTimes.Median;
import java.util.ArrayList;
import java.util.Collections;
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
                average = smoothed(average, needed(tick, busy, 0, pricedMicros / tick / busy), tick);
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
    void aTickHasRoomForItsRoundAndAThirdMoreBesideTheOtherWork() {
        assertThat(new Node(2_000).settle(0, 3_000)).isBetween(3_500L, 5_000L);
        assertThat(new Node(20_000).settle(0, 3_000)).isBetween(3_500L, 5_000L);
        assertThat(new Node(2_000).settle(0.5, 3_000)).isBetween(6_500L, 10_000L);
    }

    @Test
    void manyReadersOfFewChangesGetALongerTick() {
        assertThat(BatchInterval.worthwhile(100, 0.03)).isEqualTo(4_500);
        assertThat(BatchInterval.worthwhile(100, 0.25)).isLessThan(2_500);
        assertThat(BatchInterval.worthwhile(20, 0)).isLessThan(2_000);
    }

    @Test
    void aMachineIsFilledByThreeFifthsWithRoundsAndNeverWhole() {
        assertThat(needed(10_000, 0.1, 0.6, 1)).isCloseTo(10_000, within(1.0));
        assertThat(needed(10_000, 0.1, 0.8, 0.3)).isLessThan(10_000);
        assertThat(next(10_000, (long) needed(10_000, 0.1, 0.98, 0.3))).isGreaterThan(10_000);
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
        assertThat(next(3_000, (long) wantedFor(new Median(90_000, 0), 100))).isEqualTo(20_000);
    }

    @Test
    void commitsThatWaitForCoresLengthenTheTickUnlessRoundsAreCheap() {
        assertThat(wantedFor(new Median(6_000, 4_000), 3_000)).isEqualTo(12_000);
        assertThat(wantedFor(new Median(6_000, 4_000), 250)).isEqualTo(2_000);
        assertThat(wantedFor(new Median(6_000, 100), 3_000)).isEqualTo(1_500);
    }

    @Test
    void oneSlowLeaderAmongManyLeavesTheTickAsItIs() {
        Load quick = new Load(4_000, 0, 1, 2_000);
        Load slow = new Load(4_000, 0, 1, 20_000);
        Load follower = new Load(3_000, 0, 0, 0);
        assertThat(Collections.nCopies(15, quick).stream()
                        .reduce(slow, Load::plus)
                        .suitingTickMicros())
                .isEqualTo(4_000);
        assertThat(slow.plus(slow).plus(quick).plus(follower).suitingTickMicros())
                .isEqualTo(14_000);
    }

    @Test
    void theNeediestQuarterOfTheLeadersDoesNotSetTheTickUnlessItNeedsFourTimesAsMuch() {
        assertThat(common(2, 1, 12_000)).isEqualTo(12_000);
        assertThat(common(12, 4, 12_000)).isEqualTo(4_000);
        assertThat(common(11, 5, 12_000)).isEqualTo(12_000);
        assertThat(common(15, 1, 40_000)).isEqualTo(10_000);
        assertThat(common(15, 1, (long) paceAtRest(1, 5_000))).isEqualTo(10_000);
    }

    @Test
    void idleNodesHaveNoSayAndNeitherARoleNorABranchIsLeftOut() {
        List<Load> loads = new ArrayList<>(Collections.nCopies(45, Load.NONE));
        assertThat(BatchInterval.common(loads)).isZero();
        loads.add(new Load(6_000, 0, 1, 0));
        assertThat(BatchInterval.common(loads)).isEqualTo(6_000);
        loads.addAll(Collections.nCopies(45, new Load(4_000, 0, 0, 0)));
        loads.add(new Load(7_000, 100, 0, 0));
        assertThat(BatchInterval.common(loads)).isEqualTo(7_000);
        loads.add(new Load(20_000, 100, 0, 0));
        assertThat(BatchInterval.common(loads)).as("half of the proxies").isEqualTo(7_000);
        loads.add(new Load(9_000, 0, 24, 0));
        assertThat(BatchInterval.common(loads)).isEqualTo(9_000);
    }

    @Test
    void aFullNodeSkipsJustEnoughRoundsAndOnlyIfTheyAreWhatFillsIt() {
        assertThat(paceAtRest(0.3, 2_000)).isEqualTo(4_000);
        assertThat(paceAtRest(0.35, 5_000)).isCloseTo(10_000, within(100.0));
        assertThat(paceAtRest(0, 17_000)).isCloseTo(20_000, within(100.0));
        assertThat(paceAtRest(1, 50)).isEqualTo(4_000);
    }

    @Test
    void onlyFullNodesAndHundredsOfShardsOnAMachineLengthenItBeyondTwentyMilliseconds() {
        assertThat(needed(30_000, 1, 1, 1)).isEqualTo(40_000);
        assertThat(wantedFor(new Median(1_000_000, 900_000), 1_000_000)).isEqualTo(20_000);
        assertThat(reserve(6, false)).isEqualTo(2_000);
        assertThat(reserve(6, true)).isEqualTo(14_000);
        assertThat(reserve(3 * 48, false)).isEqualTo(5_000);
        assertThat(reserve(3 * 96, false)).isEqualTo(9_500);
        assertThat(reserve(3 * 96, true)).isEqualTo(14_000);
        assertThat(reserve(3 * 960, false)).isEqualTo(40_000);
    }

    @Test
    void aLoadThatNeedsTheLongestTickGetsIt() {
        assertThat(next(38_000, 40_000)).isEqualTo(40_000);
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

    private static long common(int usual, int slow, long slowNeed) {
        List<Load> loads = new ArrayList<>(Collections.nCopies(usual, new Load(4_000, 0, 1, 0)));
        loads.addAll(Collections.nCopies(slow, new Load(slowNeed, 0, 1, 0)));
        return BatchInterval.common(loads);
    }

    private static double paceAtRest(double otherWork, double roundMicros) {
        double pace = 4_000;
        for (int period = 0; period < 100; period++) {
            double busy = Math.min(1, otherWork + roundMicros / pace);
            pace = Math.max(4_000, BatchInterval.pace(pace, busy, roundMicros / pace / busy));
        }
        return pace;
    }
}
