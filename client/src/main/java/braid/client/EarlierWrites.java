package braid.client;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.CheckSaved;
import braid.protocol.WriteProtocol.RecoverySpan;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a writer's acknowledged writes end in each shard that it has left. A session sends only once those in its slots are known to
 * have survived the last recovery that its own shard knows of. So no write is acknowledged on top of lost ones without a word.
 */
final class EarlierWrites {
    private static final int MOST_SHARDS = 16_384;
    private static final long RETRY_MICROS = 100_000;

    private static final class Mark {
        final ShardRange range;
        LogPoint point;

        /** The checksum of a recovery that the point has survived, or null if only its shard can tell. */
        @Nullable
        Integer survived;

        boolean asking;

        Mark(ShardRange range, LogPoint point) {
            this.range = range;
            this.point = point;
        }
    }

    private final Nodes nodes;
    private final BiConsumer<ShardRange, BraidException> onLoss;
    private final Runnable wantsToSend;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    EarlierWrites(Nodes nodes, BiConsumer<ShardRange, BraidException> onLoss, Runnable wantsToSend) {
        this.nodes = nodes;
        this.onLoss = onLoss;
        this.wantsToSend = wantsToSend;
    }

    /** The shard is asked even if it has just said {@code MOVED}, since disks may have been rolled back after that. */
    void add(ProducerSession ended) {
        marks.add(new Mark(ended.range, ended.reached()));
        if (marks.size() > MOST_SHARDS) {
            marks.remove();
        }
    }

    /** Has the writes to some slots checked again, on a sign that disks were rolled back. No recovery records that. */
    void doubt(ShardRange slots) {
        in(slots).forEach(mark -> mark.survived = null);
    }

    /** Does the same for only the last of them, which a rollback would take first. */
    void doubtLast(ShardRange slots) {
        in(slots).stream().reduce((earlier, later) -> later).ifPresent(mark -> mark.survived = null);
    }

    /** Returns the ancestry for an opened session's batches, or null while it finds out. */
    @Nullable
    Integer vouchFor(ProducerSession session, ShardRange slots) {
        int lastRecovery = session.lastRecovery();
        List<Mark> own = in(slots);
        List<Mark> unsure = own.stream()
                .filter(mark -> mark.survived == null || mark.survived != lastRecovery)
                .toList();
        unsure.stream().filter(mark -> !mark.asking).forEach(mark -> check(mark, lastRecovery));
        if (!unsure.isEmpty()) {
            return null;
        }
        return own.isEmpty() && session.began() == Stamps.NONE
                ? Batch.ANY_ANCESTRY
                : Batch.ancestryOf(session.began(), lastRecovery);
    }

    private List<Mark> in(ShardRange slots) {
        return marks.stream()
                .filter(mark -> mark.range.overlaps(slots.from(), slots.to()))
                .toList();
    }

    private void check(Mark mark, int lastRecovery) {
        mark.asking = true;
        Runnable done = () -> {
            mark.asking = false;
            wantsToSend.run();
        };
        RecoverySpan between = mark.survived == null ? null : new RecoverySpan(mark.survived, lastRecovery);
        Futures.whenDone(
                nodes.loop,
                nodes.call(new CheckSaved(mark.range.shard(), mark.point, between)),
                answer -> {
                    if (!answer.kept().equals(mark.point)) {
                        report(mark, answer.kept());
                    }
                    mark.survived = lastRecovery;
                    done.run();
                },
                refusal -> {
                    if (!refusal.isRetryable()) {
                        onLoss.accept(mark.range, refusal);
                    }
                    nodes.loop.schedule(RETRY_MICROS, done);
                });
    }

    /** The writes that are left lie before {@code kept}, and another loss may take those too. */
    private void report(Mark mark, LogPoint kept) {
        mark.point = kept;
        if (kept.equals(LogPoint.START)) {
            marks.remove(mark);
        }
        doubt(mark.range);
        onLoss.accept(
                mark.range,
                new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "Shard %d was restored or recovered by force, and may have lost writes that it had acknowledged to this writer."
                                .formatted(mark.range.shard())));
    }
}
