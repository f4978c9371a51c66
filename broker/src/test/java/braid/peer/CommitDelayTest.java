package braid.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitDelayTest {
    private final CommitDelay delay = new CommitDelay();

    private long delayOf(long... commits) {
        LongStream.of(commits).forEach(delay::onCommitted);
        return delay.takeMicros();
    }

    @Test
    void aFarFollowerOrOnePauseIsNoDelay() {
        assertThat(delayOf(30_100, 30_000, 30_200)).isEqualTo(100);
        assertThat(delayOf(2_000, 90_000, 2_100, 2_000, 86_000)).isEqualTo(100);
    }

    @Test
    void commitsThatMostlyWaitAreDelayedOnlyInTheirPeriod() {
        assertThat(delayOf(9_000, 2_000, 14_000, 12_000, 30_000)).isEqualTo(10_000);
        assertThat(delay.hasCommits()).isFalse();
        assertThat(delayOf()).isZero();
        assertThat(delayOf(5_000)).isZero();
    }

    @Test
    void aPeriodOfVeryManyCommitsIsJudgedByItsLast() {
        assertThat(delayOf(LongStream.range(0, 5_000).toArray())).isEqualTo(512);
    }
}
