package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Loop;
import braid.testing.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a long poll is answered, on a simulated clock. */
final class PageEndTest {
    private final World world = new World(1);
    private final Loop loop = world.host("door").loop();
    private boolean sent;
    private PageEnd end = new PageEnd(loop, List.of(0), () -> sent = true);

    @Test
    void aChangeThatComesWhileThePageWaitsGoesAtOnce() {
        batchAfter(10_000, 300);

        assertThat(isSentAfter(1)).isTrue();
    }

    @Test
    void aReaderThatIsBehindGetsBatchAfterBatchUpToTheTimeOfItsRequest() {
        batchAfter(200, 20_000);
        batchAfter(20, 10_000);
        batchAfter(20, 5_000);
        assertThat(isSentAfter(1)).isFalse();

        batchAfter(20, 250);
        assertThat(isSentAfter(1)).isTrue();
    }

    @Test
    void changesThatAreSlowOnTheirWayAreNotHeldForLaterOnes() {
        batchAfter(5, 700);
        batchAfter(1, 500);
        batchAfter(20, 500);

        assertThat(isSentAfter(6)).isTrue();
    }

    @Test
    void anOldChangeWithNothingAfterItWaitsOnlyAMoment() {
        batchAfter(5, 60_000);

        assertThat(isSentAfter(20)).isFalse();
        assertThat(isSentAfter(10)).isTrue();
    }

    @Test
    void aClockThatIsAheadHoldsAChangeForAFifthOfASecondAtMost() {
        for (int batch = 0; batch < 20; batch++) {
            batchAfter(10, 3_600_000);
        }

        assertThat(sent).isFalse();
        assertThat(isSentAfter(11)).isTrue();
    }

    @Test
    void stampsFromTheFutureDoNotEndAPageAtItsFirstBatch() {
        batchAfter(5, -3_600_000);
        batchAfter(20, -3_600_000);
        assertThat(isSentAfter(20)).isFalse();
        assertThat(isSentAfter(10)).isTrue();
    }

    @Test
    void aStreamThatIsSlowToOpenGetsIntoThePage() {
        end = new PageEnd(loop, List.of(0, 1), () -> sent = true);
        batchAfter(1, 400);
        batchAfter(20, 420);

        assertThat(isSentAfter(100)).isFalse();
        end.onHeardOf(1);
        assertThat(isSentAfter(20)).isFalse();
        assertThat(isSentAfter(10)).isTrue();
    }

    @Test
    void aStreamThatNeverOpensHoldsTheOthersForAFifthOfASecondAtMost() {
        end = new PageEnd(loop, List.of(0, 1), () -> sent = true);
        batchAfter(1, 400);

        assertThat(isSentAfter(190)).isFalse();
        assertThat(isSentAfter(11)).isTrue();
    }

    @Test
    void aReaderThatIsBehindGetsALongerPageForASlowOpening() {
        batchAfter(150, 60_000);
        for (int batch = 0; batch < 9; batch++) {
            batchAfter(80, 60_000);
        }

        assertThat(isSentAfter(70)).isFalse();
        assertThat(isSentAfter(11)).isTrue();
    }

    private void batchAfter(int millis, long ageMillis) {
        assertThat(isSentAfter(millis)).isFalse();
        end.onHeardOf(0);
        end.onBatch(loop.wallMicros() / 1000 - ageMillis);
    }

    private boolean isSentAfter(int millis) {
        world.runFor(Duration.ofMillis(millis));
        return sent;
    }
}
