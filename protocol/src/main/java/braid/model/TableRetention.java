package braid.model;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How much of its history one table keeps.
 *
 * @param millis how long its changes stay readable, or {@link #AS_THE_CLUSTER}
 * @param bytes the most of its history that one node keeps, or {@link ClusterSettings#NO_SIZE_LIMIT}
 */
public record TableRetention(long millis, long bytes) {
    public static final long AS_THE_CLUSTER = 0;

    public static final TableRetention DEFAULT = new TableRetention(AS_THE_CLUSTER, ClusterSettings.NO_SIZE_LIMIT);

    /** Times are reckoned in microseconds, and a longer one would overflow. */
    public static final long MAX_MILLIS = Long.MAX_VALUE / 1000;

    public static TableRetention of(Duration retention) {
        long millis = TimeUnit.MILLISECONDS.convert(retention);
        return new TableRetention(millis == AS_THE_CLUSTER ? -1 : millis, ClusterSettings.NO_SIZE_LIMIT).checked();
    }

    public TableRetention withSizeLimit(long limitBytes) {
        return new TableRetention(millis, limitBytes).checked();
    }

    public boolean limitsSize() {
        return bytes != ClusterSettings.NO_SIZE_LIMIT;
    }

    /** Returns how long changes stay in a cluster with a retention. */
    public long millisUnder(long clusterMillis) {
        return millis == AS_THE_CLUSTER ? clusterMillis : millis;
    }

    /** Returns whether this may remove a change that the other would keep. */
    public boolean keepsLessThan(TableRetention other, long clusterMillis) {
        return millisUnder(clusterMillis) < other.millisUnder(clusterMillis)
                || (limitsSize() && (!other.limitsSize() || bytes < other.bytes));
    }

    /** Returns this, or throws if no table can have it. */
    public TableRetention checked() {
        if (millis < 0 || millis > MAX_MILLIS || bytes < 0) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A table's retention is from 1 to %d ms, and its size is not negative.".formatted(MAX_MILLIS));
        }
        return this;
    }

    /** Returns the time as the command line takes it. */
    public String timeInWords() {
        return millis == AS_THE_CLUSTER ? "default" : Units.write(millis, Units.OF_TIME);
    }

    /** Returns the size as the command line takes it. */
    public String sizeInWords() {
        return limitsSize() ? Units.write(bytes, Units.OF_SIZE) : "none";
    }
}
