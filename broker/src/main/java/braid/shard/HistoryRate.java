package braid.shard;

import braid.host.Loop;
import java.util.function.LongSupplier;

/**
 * How fast a node's watches may read history: as fast as live readers can bear.
 *
 * <p>Catching up competes for the loop, the disk and the network, and all of that shows in how long a commit takes to
 * reach the readers here. So the rate rises while that wait stays near what it was without catching up, and falls when it
 * does not. Waits are only compared with each other, so a wrong clock cancels out.
 *
 * <p>A wait that stays long at the lowest rate has another cause, such as a slower disk, and becomes the healthy one.
 * That lowest rate is above the writes', or a reader would lose ground until it expired.
 */
final class HistoryRate {
    private static final long PERIOD_MICROS = 100_000;

    /** Beside that of the writes, the rate stays within this factor of the one that it starts at. */
    private static final int RANGE = 8;

    private static final double RISE = 1.25;
    private static final double FALL = 0.7;

    /** The healthy wait is about the mean of this many periods' longest. */
    private static final int SMOOTHING = 10;

    /** The wait may rise by half a tick, and always by this much. A whole delivery takes over a tick, so it rises by under half. */
    private static final long LEAST_ALLOWED_MICROS = 2_000;

    /** It may also rise by this many times its usual change between healthy periods, or chance alone would hold the rate down. */
    private static final int DEVIATIONS = 3;

    private static final long NO_WAIT = Long.MIN_VALUE;

    private final Loop loop;
    private final LongSupplier tickMicros;
    private final LongSupplier writeRate;
    private final long startRate;
    private double rate;
    private long periodStart;
    private long longestWait = NO_WAIT;
    private long healthyWait = NO_WAIT;
    private long healthyDeviation;
    private long bytesRead;

    HistoryRate(Loop loop, LongSupplier tickMicros, LongSupplier writeRate, long startBytesPerSecond) {
        this.loop = loop;
        this.tickMicros = tickMicros;
        this.writeRate = writeRate;
        this.startRate = startBytesPerSecond;
        this.rate = startBytesPerSecond;
        this.periodStart = loop.nowMicros();
    }

    /** Notes how long after its tick began an entry that readers wait for was applied. */
    void onLiveWait(long micros) {
        endPeriodIfDue();
        longestWait = Math.max(longestWait, micros);
    }

    /** Counts bytes of history, and returns the time that they take. */
    long microsFor(long bytes) {
        endPeriodIfDue();
        bytesRead += bytes;
        return (long) (bytes * 1e6 / rate);
    }

    private void endPeriodIfDue() {
        long elapsed = loop.nowMicros() - periodStart;
        if (elapsed < PERIOD_MICROS) {
            return;
        }
        double used = bytesRead * 1e6 / elapsed;
        double lowest = (double) startRate / RANGE + writeRate.getAsLong();
        if (bytesRead == 0) {
            rate += (startRate - rate) / SMOOTHING;
            learnTheDeviation();
            learnWhatIsHealthy();
        } else if (areLiveReadersHurt()) {
            if (Math.min(rate, used) < lowest * RISE) {
                learnWhatIsHealthy();
            }
            rate = Math.max(rate * FALL, Math.min(rate, used)) * FALL;
        } else if (used > rate / 2 && (longestWait == NO_WAIT || healthyWait != NO_WAIT)) {
            rate = Math.min((double) startRate * RANGE, rate * RISE);
        }
        rate = Math.max(lowest, rate);
        periodStart += elapsed;
        longestWait = NO_WAIT;
        bytesRead = 0;
    }

    private void learnWhatIsHealthy() {
        if (longestWait != NO_WAIT) {
            healthyWait = healthyWait == NO_WAIT ? longestWait : healthyWait + (longestWait - healthyWait) / SMOOTHING;
        }
    }

    /** One long stall must not excuse much. */
    private void learnTheDeviation() {
        if (longestWait != NO_WAIT && healthyWait != NO_WAIT) {
            long deviation = Math.min(allowedRise(), Math.abs(longestWait - healthyWait));
            healthyDeviation += (deviation - healthyDeviation) / SMOOTHING;
        }
    }

    private long allowedRise() {
        return Math.max(LEAST_ALLOWED_MICROS, tickMicros.getAsLong() / 2);
    }

    private boolean areLiveReadersHurt() {
        return longestWait != NO_WAIT
                && healthyWait != NO_WAIT
                && longestWait - healthyWait > allowedRise() + DEVIATIONS * healthyDeviation;
    }
}
