package braid.shard.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.TableStamps;
import braid.partition.Slice;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.ShardProtocol.CountMatching;
import braid.shard.ShardProtocol.Counted;
import braid.shard.Shards;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * On a shard's leader: counts the changes of a prefix feed, whose partitions have other keys too. That takes reading them. What
 * has been counted is remembered in spans, so the backlog of a group that has stopped is read once.
 */
public final class PrefixCounts {
    private static final int SPAN_BYTES = 1 << 20;
    private static final int MOST_SUBJECTS = 4_096;
    private static final int MOST_SMALL_SPANS = 64;

    /** A long backlog takes several requests, each of which goes on where the last has stopped. */
    private static final long PATIENCE_MICROS = 1_000_000;

    /** Under another term or after a recovery, the shard may have another history. */
    private record Subject(int shard, long term, int recoveries, PartitionSet partitions, List<String> prefixes) {}

    /** From some position to the end of a stamp, so many changes match among so many bytes. */
    private record Span(long through, long changes, long bytes) {
        Span and(Span next) {
            return new Span(next.through, changes + next.changes, bytes + next.bytes);
        }
    }

    private final NodeContext context;
    private final Map<Subject, NavigableMap<Position, Span>> known = new LinkedHashMap<>(16, 0.75f, true);

    public PrefixCounts(NodeContext context, Shards shards) {
        this.context = context;
        shards.serve(CountMatching.class, this::count);
    }

    private CompletableFuture<Counted> count(Shard shard, CountMatching request) {
        int recoveries = context.catalog().recoveries().size();
        TableStamps starts = shard.startsAt(request.earliestAt(), request.partitions());
        long start = Math.max(
                starts.lowestIn(request.partitions()),
                TrimNote.nothingThrough(shard, request.stretch(), recoveries, request.after()));
        NavigableMap<Position, Span> spans = known.computeIfAbsent(
                new Subject(shard.id(), shard.replica().term(), recoveries, request.partitions(), request.prefixes()),
                subject -> new TreeMap<>());
        if (known.size() > MOST_SUBJECTS) {
            known.remove(known.keySet().iterator().next());
        }
        // What has been trimmed must be refused.
        spans.headMap(Position.endOf(shard.logs().history().trims().highestIn(request.partitions())))
                .clear();
        if (spans.values().stream().filter(span -> span.bytes < SPAN_BYTES).count() > MOST_SMALL_SPANS) {
            spans.values().removeIf(span -> span.bytes < SPAN_BYTES);
        }
        Position after = request.after().completeStamp() < start ? Position.endOf(start) : request.after();
        // Counts that leave out a table are of no use to other readers.
        return new Walk(shard, request, starts, after.completeStamp() < starts.highest() ? new TreeMap<>() : spans)
                .from(after, 0);
    }

    private static Span spanOf(Slice slice, Position after, List<String> prefixes) {
        long changes = 0;
        for (Piece piece : new KeyFilter(prefixes).apply(slice.pieces())) {
            for (RunIndex run = piece.runIndex(); run.next(); ) {
                for (long sequence = run.firstSequence(); sequence <= run.lastSequence(); sequence++) {
                    changes += after.isBefore(run.stamp(), run.partition(), sequence) ? 1 : 0;
                }
            }
        }
        return new Span(
                slice.through(),
                changes,
                slice.pieces().stream().mapToLong(Piece::rawBytes).sum());
    }

    private final class Walk {
        private final Shard shard;
        private final CountMatching request;
        private final TableStamps starts;
        private final NavigableMap<Position, Span> spans;
        private final long through;
        private final long deadline = context.loop().nowMicros() + PATIENCE_MICROS;

        Walk(Shard shard, CountMatching request, TableStamps starts, NavigableMap<Position, Span> spans) {
            this.starts = starts;
            this.shard = shard;
            this.request = request;
            this.spans = spans;
            this.through = Math.min(request.stretch().end(), shard.closedStamp());
        }

        CompletableFuture<Counted> from(Position start, long before) {
            Position at = start;
            long changes = before;
            for (Span span; (span = spans.get(at)) != null && span.through <= through; ) {
                changes += span.changes;
                at = Position.endOf(span.through);
            }
            if (at.completeStamp() >= through) {
                return completedFuture(new Counted(changes, through));
            }
            return context.loop().nowMicros() > deadline
                    ? Futures.refused(ErrorCode.BUSY, "The changes of this prefix feed are still being counted.")
                    : readFrom(at, changes);
        }

        private CompletableFuture<Counted> readFrom(Position at, long before) {
            Position next = spans.higherKey(Position.passed(at.stamp()));
            long limit = next == null ? through : Math.min(through, next.stamp());
            return shard.logs()
                    .readFrom(starts, request.partitions(), at, limit, SPAN_BYTES)
                    .thenCompose(slice ->
                            context.host().worker("prefix-count").submit(() -> spanOf(slice, at, request.prefixes())))
                    .thenCompose(span -> {
                        if (span.through <= at.completeStamp()) { // Such a span would lead to itself for ever.
                            throw new IllegalStateException("A count has made no progress at " + at);
                        }
                        remember(at, span);
                        return from(Position.endOf(span.through), before + span.changes);
                    });
        }

        /** A small span grows by the next, or each measurement would add one. */
        private void remember(Position at, Span span) {
            Map.Entry<Position, Span> last = spans.lowerEntry(at);
            if (last != null
                    && last.getValue().bytes < SPAN_BYTES
                    && at.equals(Position.endOf(last.getValue().through))) {
                spans.put(last.getKey(), last.getValue().and(span));
            } else {
                spans.putIfAbsent(at, span);
            }
        }
    }
}
