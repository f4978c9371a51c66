package braid.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
    private final CommitTimes times = new CommitTimes();

    private long delayOf(long... commits) {
        LongStream.of(commits).forEach(times::onCommitted);
        return times.takeMedian().delayMicros();
    }

    @Test
    void aFarFollowerOrOnePauseIsNoDelay() {
        assertThat(delayOf(30_100, 30_000, 30_200)).isEqualTo(100);
        assertThat(delayOf(2_000, 90_000, 2_100, 2_000, 86_000)).isEqualTo(100);
    }

    @Test
    void commitsThatMostlyWaitAreDelayedOnlyInTheirPeriod() {
        assertThat(delayOf(9_000, 2_000, 14_000, 12_000, 30_000)).isEqualTo(10_000);
        assertThat(times.takeMedian()).isNull();
        times.onCommitted(5_000);
        assertThat(times.takeMedian()).isEqualTo(new CommitTimes.Median(5_000, 0));
    }

    @Test
    void aPeriodOfVeryManyCommitsIsJudgedByItsLast() {
        assertThat(delayOf(LongStream.range(0, 5_000).toArray())).isEqualTo(512);
    }
}
