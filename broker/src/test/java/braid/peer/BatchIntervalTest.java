package braid.peer;

import static braid.peer.BatchInterval.needed;
import static braid.peer.BatchInterval.next;
import static braid.peer.BatchInterval.price;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    @Test
    void theTickGrowsWithTheMessagesOfARoundUpToALimit() {
        assertThat(IntStream.of(0, 100, 200, 50_000)
                        .mapToLong(sent -> next(1_000, (long) needed(price(sent, 0, 1), 1_000, 0, 1), 1)))
                .isSorted()
                .doesNotHaveDuplicates()
                .startsWith(1_000L)
                .endsWith(20_000L);
    }

    @Test
    void halfAsMuchToSpareDoublesTheTick() {
        double alone = needed(1_000, 10_000, 0.1, 1);

        assertThat(needed(1_000, 10_000, 0.6, 1)).isCloseTo(2 * alone, withinPercentage(1));
        assertThat(needed(1_000, 10_000, 0.1, 0.5)).isCloseTo(2 * alone, withinPercentage(1));
    }

    @Test
    void aRoundThatTakesHalfOfItsPriceHalvesTheTick() {
        assertThat(needed(1_000, 10_000, 0.05, 1)).isCloseTo(needed(1_000, 10_000, 0.1, 1) / 2, withinPercentage(1));
    }

    @Test
    void roundsThatCostFourTimesAsMuchAreWorthMakingHalfAsOften() {
        double cheap = BatchInterval.worthwhile(1_000, 10_000, 0.1, 8);

        assertThat(cheap).isGreaterThan(needed(1_000, 10_000, 0.1, 8));
        assertThat(BatchInterval.worthwhile(4_000, 10_000, 0.4, 8)).isCloseTo(2 * cheap, withinPercentage(1));
    }

    @Test
    void aLoadThatNeedsTheLongestTickGetsIt() {
        assertThat(next(18_000, 20_000, 1)).isEqualTo(20_000);
    }

    @Test
    void theLongestTickBecomesTheShortestInSixSteps() {
        assertThat(LongStream.iterate(20_000, tick -> next(tick, 1, 1)).limit(8))
                .endsWith(1_000L, 1_000L);
        assertThat(LongStream.iterate(20_000, tick -> next(tick, 1, 12)).limit(8))
                .endsWith(2_000L, 2_000L);
    }

    /** A shorter tick makes the node busier, which asks for a longer one. The prices are wrong, and the news is two periods old. A second has four. */
    @Test
    void theTickComesToRestFromAnyStartUnderAnySteadyLoad() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            int clients = random.nextInt(400);
            double messagesASecond = Math.pow(10, 1 + 3 * random.nextDouble());
            double busyWithChanges = 0.9 * random.nextDouble();
            double costOverPrice = Math.pow(2, 3 * random.nextDouble() - 2);
            long tick = 1_000 + 500L * random.nextInt(39);
            ArrayDeque<Long> measured = new ArrayDeque<>(Collections.nCopies(2, tick));
            List<Long> ticks = new ArrayList<>();
            double need = 0;
            for (int period = 0; period < 4 * 120; period++) {
                long then = measured.remove();
                double messages = clients * Math.min(1, messagesASecond * then / 1e6);
                double price = price(messages, 2 * messages, 1);
                double used = Math.min(1, busyWithChanges + costOverPrice * price / then);
                need = BatchInterval.smoothed(need, needed(price, then, used, 1), then);
                tick = next(tick, (long) need, 1);
                measured.add(tick);
                ticks.add(tick);
            }

            assertThat(ticks.subList(4 * 60, 4 * 120))
                    .as("run %d: %s", run, ticks)
                    .containsOnly(tick);
        }
    }
}
