package braid.kafka;

import braid.link.Futures;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import java.util.concurrent.CompletableFuture;

/** Where a partition's kept records begin. While it has consumers, its shards are asked now and then for them all. */
final class LogStart {
    private static final long REFRESH_MICROS = 10_000_000;
    private static final long RETRY_MICROS = 500_000;

    private final Partition partition;
    private long position;

    /** If not, the position is only a lower bound. */
    private boolean isExact;

    /** That of the last trimmed change, by which the shards can say that nothing has changed. */
    private long stamp = Offset.NONE;

    /** The {@link EndChecks#trimMark} before the last answer. */
    private long trimMark = Offset.NONE;

    private long dueAt = Long.MIN_VALUE;
    private CompletableFuture<Void> lookup = CompletableFuture.completedFuture(null);

    LogStart(Partition partition, boolean isEmpty) {
        this.partition = partition;
        this.position = isEmpty ? 0 : Offset.NONE;
        this.isExact = isEmpty;
    }

    boolean isKnown() {
        return isExact;
    }

    /** Returns the offset of the first kept record, or the end if there is none, or that it is not known. */
    long offset() {
        if (!isKnown()) {
            return FetchPosition.UNKNOWN;
        }
        return Math.max(
                partition.cache.broker.context.deletedBelow(partition.feed, partition.stream),
                position < partition.end()
                        ? partition.numbering.offsetAfter(position)
                        : partition.numbering.offsetAt(position));
    }

    /** Returns whether no lookup is under way, and no trim calls for one. */
    boolean isAtRest() {
        return lookup.isDone() && !isDue(false);
    }

    /**
     * Asks the shards if that is due and any record is left to expire, and for an idle partition only after a trim.
     * Completes once they have answered or refused.
     *
     * @param exactly whether the shards may read their logs for the answer, which an idle partition must not cause
     */
    CompletableFuture<Void> refresh(boolean exactly) {
        long now = partition.cache.loop.nowMicros();
        if (lookup.isDone() && isDue(exactly)) {
            long askedAtMark = partition.endChecks.trimMark();
            CompletableFuture<Void> ended = new CompletableFuture<>();
            lookup = ended;
            dueAt = now + RETRY_MICROS;
            Futures.whenDone(
                    partition.cache.loop,
                    partition.find(exactly ? Goal.FIRST_KEPT : Goal.TRIMMED, stamp),
                    first -> {
                        position = Math.max(position, first.changes());
                        isExact = exactly || needsNoRead(first);
                        stamp = exactly ? first.stamp() : stamp;
                        trimMark = askedAtMark;
                        dueAt = now + REFRESH_MICROS;
                        partition.onEnd(position);
                        ended.complete(null);
                    },
                    refusal -> ended.complete(null));
        }
        return lookup;
    }

    private boolean isDue(boolean exactly) {
        return partition.cache.loop.nowMicros() >= dueAt
                && position < partition.end()
                && (exactly || partition.endChecks.trimMark() != trimMark);
    }

    /** Returns whether the number of trimmed changes is enough. It is not if one shard may keep a change from before another's trim. */
    private boolean needsNoRead(Offset trimmed) {
        return trimmed.stamp() == stamp
                || trimmed.changes() == 0
                || trimmed.changes() >= partition.end()
                || partition.endChecks.hasOneShard();
    }
}
