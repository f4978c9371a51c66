package braid.readiness;

import braid.model.Position;

/**
 * One search of the {@link ReadinessSet}, which counts the partitions that it examines. It ends at the first partition
 * without news, so any other such partition was examined in vain.
 */
final class Walk implements AutoCloseable {
    private final Position after;
    private final Visits visits;
    private int examined;
    private int withoutNews;

    Walk(Position after, Visits visits) {
        this.after = after;
        this.visits = visits;
    }

    /** Returns whether a partition has a change after the reader's position. */
    boolean hasNews(PartitionLog log) {
        boolean news = after.isBefore(log.lastStamp, log.partition, log.lastSequence);
        examined++;
        withoutNews += news ? 0 : 1;
        return news;
    }

    @Override
    public void close() {
        visits.countExamined(examined, Math.max(0, withoutNews - 1));
    }
}
