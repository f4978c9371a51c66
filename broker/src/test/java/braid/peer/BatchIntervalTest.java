package braid.peer;

import static braid.peer.BatchInterval.next;
import static braid.peer.BatchInterval.suiting;
import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol.Load;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    @Test
    void theTickGrowsWithTheMessagesOfARoundUpToALimit() {
        assertThat(IntStream.of(0, 300, 1_000, 50_000).mapToLong(sent -> suiting(new Load(sent, 0, 0, 0), 12, 3)))
                .isSorted()
                .doesNotHaveDuplicates()
                .startsWith(2_000L)
                .endsWith(20_000L);
    }

    @Test
    void halfAsMuchToSpareDoublesTheTick() {
        assertThat(suiting(new Load(340, 0, 50, 0), 12, 3)).isEqualTo(2 * suiting(new Load(340, 0, 0, 0), 12, 3));
    }

    @Test
    void onlyManyShardsForEachNodeLengthenItBeyondTwentyMilliseconds() {
        Load crowd = new Load(50_000, 500_000, 100, 0);
        assertThat(IntStream.of(3, 48, 1_000).mapToLong(nodes -> suiting(crowd, Math.max(12, 2 * nodes), nodes)))
                .containsOnly(20_000L);
        assertThat(suiting(crowd, 960, 48)).isEqualTo(40_000);
    }

    @Test
    void aLoadThatNeedsTheLongestTickGetsIt() {
        assertThat(next(18_000, 20_000)).isEqualTo(20_000);
    }

    /** A shorter tick makes the nodes busier, which asks for a longer one, and the news is three seconds old. */
    @Test
    void theTickComesToRestFromAnyStartUnderAnySteadyLoad() {
        Random random = new Random(1);
        for (int run = 0; run < 2_000; run++) {
            int clients = random.nextInt(1_000);
            double messagesASecond = Math.pow(10, 1 + 3 * random.nextDouble());
            int busyWithChanges = random.nextInt(90);
            int loopMicrosARound = random.nextInt(1_000 + 10 * clients);
            long tick = 2_000 + 500L * random.nextInt(37);
            ArrayDeque<Long> measured = new ArrayDeque<>(Collections.nCopies(3, tick));
            List<Long> ticks = new ArrayList<>();
            double busy = 0;
            for (int second = 0; second < 120; second++) {
                long then = measured.remove();
                int messages = (int) (clients * Math.min(1, messagesASecond * then / 1e6));
                busy += (Math.min(100, busyWithChanges + 100.0 * loopMicrosARound / then) - busy) / 3;
                tick = next(tick, suiting(new Load(messages, 2 * messages, (int) busy, 0), 12, 3));
                measured.add(tick);
                ticks.add(tick);
            }
            assertThat(ticks.subList(60, 120)).as("run %d: %s", run, ticks).containsOnly(tick);
        }
    }
}
