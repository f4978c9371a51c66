package braid.kafka;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where one consumer is in a partition, and whether it may be told that it is at the end. A node's own idea of the end is
 * only a lower bound, and a client takes an end at its offset to mean that it has read everything. So it is told that
 * only if the shards have confirmed the end since its last rest, and in the second before its fetch.
 *
 * <p>The shards are asked when a fetch arrives, and long before their last answer is too old. The records of a consumer
 * that keeps fetching therefore do not wait for them.
 */
final class FetchPosition {
    /** Kafka's value for an offset that the broker does not know. */
    static final long UNKNOWN = -1;

    static final long REST_MICROS = 250_000;
    private static final long REFRESH_MICROS = 500_000;
    private static final long STALE_MICROS = 1_000_000;

    private final Partition partition;
    private long position = -1;
    private long usedAt;

    /** When the consumer last asked, or was last given records of any partition. */
    private long activeAt;

    /** When it came back from its last rest or seek. */
    private long resumedAt;

    /** The end must cover all that was acknowledged before this moment. */
    private long neededAsOf;

    private boolean isNew = true;
    private boolean hasRested;
    private long lastAsked;

    FetchPosition(Partition partition) {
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

    /** A consumer whose fetches have {@linkplain FetchSession passed over} the partition has not rested meanwhile. */
    void onAsked(long from, boolean wasPassedOver) {
        long now = now();
        if (wasPassedOver) {
            usedAt = now;
            activeAt = now;
        }
        boolean hasMoved = from != lastAsked;
        lastAsked = from;
        hasRested = from != position || now - usedAt >= REST_MICROS;
        resumedAt = hasRested ? now : resumedAt;
        // After a long wait in vain the next is likely as long, which leaves time for a fresh answer.
        neededAsOf = hasRested || now - activeAt >= REST_MICROS ? now : Math.max(neededAsOf, now - STALE_MICROS);
        position = from;
        usedAt = now;
        activeAt = now;
        var unused = askForEnd();
        var unusedToo = partition.logStart.refresh(isNew || hasMoved);
    }

    /** Returns the questions to the shards that the coming answer should wait for, if any. */
    @Nullable
    CompletableFuture<Void> awaited() {
        boolean lacksEnd = (hasRested || isAtEnd()) && !isConfirmed();
        if (isNew && !partition.logStart.isKnown()) {
            return CompletableFuture.allOf(askForEnd(), partition.logStart.refresh(true));
        }
        return lacksEnd ? askForEnd() : null;
    }

    long endToReport() {
        return !isAtEnd() || isConfirmed() ? partition.numbering.offsetAt(partition.end()) : UNKNOWN;
    }

    /** Notes what the consumer will ask for next, and whether any partition of the answer had records. */
    void onAnswered(long next, boolean withRecords) {
        position = next;
        usedAt = now();
        activeAt = withRecords ? usedAt : activeAt;
        isNew = false;
    }

    private CompletableFuture<Void> askForEnd() {
        return partition.endChecks.askSince(Math.max(neededAsOf, now() - REFRESH_MICROS), lacksExactEnd());
    }

    private boolean isConfirmed() {
        return partition.endChecks.covers(neededAsOf, false) && !lacksExactEnd();
    }

    private boolean lacksExactEnd() {
        return isAtEnd() && !partition.endChecks.covers(resumedAt, true);
    }

    private boolean isAtEnd() {
        return position == partition.end();
    }

    private long now() {
        return partition.cache.loop.nowMicros();
    }
}
