package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class YieldsTest {
    private static final long STEP_NANOS = 10_000;
    private static final long WORK_NANOS = 100_000_000;

    private long now;
    private int offers;

    @Test
    void threadOffersItsCoreEveryTenthOfAMillisecond() {
        work(0);

        assertThat(offers).isEqualTo(1000);
    }

    @Test
    void threadKeepsHalfOfItsSpeedWhenEachOfferCostsATimeSlice() {
        long slice = 3_000_000;
        work(slice);

        assertThat(now).isBetween(2 * WORK_NANOS - slice, 2 * WORK_NANOS + slice);
    }

    private void work(long nanosLostByAnOffer) {
        Yields yields = new Yields(() -> now, () -> {
            offers++;
            now += nanosLostByAnOffer;
        });
        for (long done = 0; done < WORK_NANOS; done += STEP_NANOS) {
            yields.yieldIfDue();
            now += STEP_NANOS;
        }
    }
}
