package braid.kafka;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where one consumer is in a partition, and whether its fetch may be answered there. A node's own idea of the end is
 * only a lower bound, and a client that has reached the end takes that to mean that it has read everything. So the shards are asked
 * when a fetch arrives. Until they have answered it gets no end, and no records either: clients would measure those against an old end.
 */
final class FetchPosition {
    /** Kafka's value for an offset that the broker does not know. */
    static final long UNKNOWN = -1;

    static final long REST_MICROS = 250_000;

    private static final long RETRY_MICROS = 500_000;

    private final Partition partition;
    private long position = -1;
    private long usedAt;

    /** When the consumer came back from its last rest or seek. */
    private long resumedAt;

    /** The end must cover all that was acknowledged before this moment. */
    private long neededAsOf;

    /** Whether the partition was found to have no news while this fetch passed it over. */
    private boolean isVouchedFor;

    private boolean isNew = true;
    private CompletableFuture<Void> check = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> missed = check;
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

    boolean isIn(Partition other) {
        return partition == other;
    }

    void onAsked(long from) {
        onAsked(from, now(), false);
    }

    /** Does as {@link #onAsked} for a partition that was quiet. Its consumer has rested only if its whole session has. */
    void onTakenUp(long from, FetchSession session, boolean isVouchedFor) {
        usedAt = now();
        resumedAt = Math.max(resumedAt, session.resumedAt());
        onAsked(from, session.askedAt(), isVouchedFor);
    }

    private void onAsked(long from, long askedAt, boolean isVouchedFor) {
        long now = now();
        boolean hasMoved = from != lastAsked;
        lastAsked = from;
        boolean hasRested = from != position || now - usedAt >= REST_MICROS;
        resumedAt = hasRested ? now : resumedAt;
        neededAsOf = askedAt;
        this.isVouchedFor = isVouchedFor;
        position = from;
        usedAt = now;
        check = isVouchedFor ? CompletableFuture.completedFuture(null) : askForEnd();
        var unused = partition.logStart.refresh(isNew || hasMoved);
    }

    /** Returns the questions to the shards that the coming answer should wait for, if any. */
    @Nullable
    CompletableFuture<Void> awaited() {
        if (check.isDone() && !isConfirmed()) {
            check = askForEnd();
        }
        if (isNew && !partition.logStart.isKnown()) {
            return CompletableFuture.allOf(check, partition.logStart.refresh(true));
        }
        return isConfirmed() ? null : check;
    }

    boolean isBeingChecked() {
        return !check.isDone();
    }

    /** Returns the check that an answer goes without, unless an earlier answer went without it too. */
    @Nullable
    CompletableFuture<Void> takeMissedCheck() {
        if (check.isDone() || !missed.isDone()) {
            return null;
        }
        missed = check;
        return missed;
    }

    long endToReport() {
        return isConfirmed() ? partition.numbering.offsetAt(partition.end()) : UNKNOWN;
    }

    /** Notes what the consumer will ask for next. */
    void onAnswered(long next) {
        position = next;
        usedAt = now();
        isNew = false;
    }

    private CompletableFuture<Void> askForEnd() {
        return partition.endChecks.askSince(Math.max(neededAsOf, now() - RETRY_MICROS), lacksExactEnd());
    }

    private boolean isConfirmed() {
        return isVouchedFor
                || (partition.endChecks.covers(neededAsOf, false)
                        && (isAtEnd() ? !lacksExactEnd() : partition.endChecks.isSettled(neededAsOf)));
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
