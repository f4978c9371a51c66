package braid.shard.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import braid.testing.World;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parameter is how far the node's clock is off. */
class HistoryRateTest {
    private static final long START = 100_000_000;
    private static final long STEP_MICROS = 10_000;

    private final World world = new World(1);
    private long written;
    private final HistoryRate rate =
            new HistoryRate(world.host("node").loop(), () -> STEP_MICROS, () -> written, START);

    @ParameterizedTest
    @ValueSource(longs = {0, -3_600_000_000L, 3_600_000_000L})
    void catchingUpSettlesNearTheRateFromWhichLiveReadersWaitLonger(long skew) {
        for (long bearable : new long[] {START / 3, 4 * START}) {
            beHealthy(skew);
            LongUnaryOperator wait = reading -> skew + (reading > bearable ? 30_000 : 12_000);
            catchUp(wait);

            assertThat(catchUp(wait)).isBetween(bearable * 3 / 4, bearable * 11 / 10);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000_000L})
    void aWaitThatHasAnotherCauseDoesNotStopIt(long skew) {
        beHealthy(skew);
        catchUp(reading -> skew + 500_000);

        assertThat(catchUp(reading -> skew + 500_000)).isGreaterThan(START / 9);
        assertThat(catchUp(reading -> skew + 500_000)).isGreaterThan(START);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600_000_000L})
    void besideSuchAWaitItStillGivesWayToLiveReaders(long skew) {
        beHealthy(skew);
        LongUnaryOperator wait = reading -> skew + (reading > START ? 80_000 : 40_000);

        catchUp(wait);
        catchUp(wait);

        assertThat(catchUp(wait)).isBetween(START * 3 / 4, START * 11 / 10);
    }

    @ParameterizedTest
    @ValueSource(longs = {START / 2, 20 * START})
    void aReaderGainsOnTheWritesWhileTheWaitKeepsGrowing(long writeRate) {
        written = writeRate;
        beHealthy(0);
        long[] wait = {500_000};

        assertThat(catchUp(reading -> wait[0] += 10_000)).isGreaterThan(writeRate);
    }

    private void beHealthy(long skew) {
        for (int step = 0; step < 500; step++) {
            rate.onLiveWait(skew + 12_000);
            world.runFor(STEP_MICROS);
        }
    }

    /** Reads as fast as is allowed for three seconds, and returns the bytes a second. */
    private long catchUp(LongUnaryOperator waitAtRate) {
        long all = 0;
        for (int step = 0; step < 300; step++) {
            long bytes = 0;
            for (long micros = 0; micros < STEP_MICROS; bytes += 10_000) {
                micros += rate.microsFor(10_000);
            }
            rate.onLiveWait(waitAtRate.applyAsLong(bytes * 1_000_000 / STEP_MICROS));
            world.runFor(STEP_MICROS);
            all += bytes;
        }
        return all / 3;
    }
}
