package braid.kafka;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where one consumer is in a partition, and whether it may be told that it is at the end. A node's own idea of the end
 * is only a lower bound, and a client takes an end at its offset to mean that it has read everything. So it is told that
 * only on the shards' word, which is asked for once the partition has given it nothing for a while.
 */
final class Place {
    /** Too early to say where a partition ends. Clients ignore it. */
    static final long UNKNOWN_END = -1;

    private static final long QUIET_MICROS = 250_000;

    private final Partition partition;
    private long position = -1;
    private long usedAt;
    private long quietSince;
    private long confirmedEnd = -1;
    private boolean isNew = true;
    private boolean hasRested;
    private @Nullable CompletableFuture<Void> check;

    Place(Partition partition) {
        this.partition = partition;
    }

    long position() {
        return position;
    }

    long usedAt() {
        return usedAt;
    }

    /** Returns whether the consumer has had no answer lately, so that nothing may have been read ahead for it. */
    boolean isNew() {
        return isNew;
    }

    void onAsked(long from) {
        hasRested = from != position || now() - usedAt >= QUIET_MICROS;
        if (hasRested) {
            check = null;
            confirmedEnd = -1;
        }
        position = from;
        usedAt = now();
    }

    /** Asks the shards for the end and returns the question, unless the coming answer can do without. */
    @Nullable
    CompletableFuture<Void> checkEnd(boolean hasRecords) {
        boolean atEnd = !hasRecords && position == partition.end();
        if (check != null || !(hasRested || (atEnd && now() - quietSince >= QUIET_MICROS))) {
            return null;
        }
        check = partition.endChecks.ask(atEnd && confirmedEnd != position);
        return check;
    }

    /** Returns the offset to report as the end. A check that is too late for one answer serves the next. */
    long endToReport() {
        long end = partition.end();
        return end > position || isConfirmed() ? partition.numbering.offsetAt(end) : UNKNOWN_END;
    }

    /** Notes what the consumer will ask for next. */
    void onAnswered(long next) {
        if (isConfirmed() && position == partition.end()) {
            confirmedEnd = position;
        }
        if (next != position || (check != null && check.isDone())) {
            check = null;
            quietSince = now();
        }
        position = next;
        usedAt = now();
        isNew = false;
    }

    private boolean isConfirmed() {
        return check != null && check.isDone() && !check.isCompletedExceptionally();
    }

    private long now() {
        return partition.cache.loop.nowMicros();
    }
}
