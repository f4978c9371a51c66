package braid.shard.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Emptied;
import braid.history.History;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.shard.Shard;
import braid.shard.ShardProtocol.OpenWatch;
import braid.shard.move.MoveProtocol.PassedOver;
import braid.shard.move.MoveProtocol.ReadPassedOver;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps gaps out of what a reader gets from the earliest change. Each shard is trimmed by itself, so a successor can have given
 * up changes of a partition while an ended shard still has older ones. The reader must leave out those too.
 *
 * <p>Nor may a successor's own start excuse what its predecessors still had for the reader, once they are retired.
 */
public final class SuccessorStarts {
    private final Catalog catalog;
    private final Leaders leaders;

    public SuccessorStarts(Catalog catalog, Leaders leaders) {
        this.catalog = catalog;
        this.leaders = leaders;
    }

    /** Returns whether a watch needs {@link #partitionsToRead}. */
    static boolean bearOn(Shard shard, OpenWatch watch) {
        return watch.earliestAt() > shard.span().end() || mayBeOwedInherited(shard, watch);
    }

    private static boolean mayBeOwedInherited(Shard shard, OpenWatch watch) {
        return watch.earliestAt() > Stamps.NONE
                && shard.span().since() != Stamps.NONE
                && watch.after().completeStamp() < shard.span().since()
                && !shard.span().hasPassedPredecessors(watch.earliestAt());
    }

    /** Fails with {@code CURSOR_EXPIRED} if the watch would skip a change of a retired shard. */
    CompletableFuture<PartitionSet> partitionsToRead(Shard shard, OpenWatch watch) {
        return passedOverAfter(shard, watch.partitions(), watch.earliestAt())
                .thenApply(watch.partitions()::without)
                .thenCompose(rest -> mayBeOwedInherited(shard, watch)
                        ? requireNothingInherited(shard, rest, watch.after()).thenApply(nothing -> rest)
                        : completedFuture(rest));
    }

    private CompletableFuture<?> requireNothingInherited(Shard shard, PartitionSet partitions, Position after) {
        long since = shard.span().since();
        boolean knowsOfRetirement = catalog.get(Emptied.KIND, shard.id()) != null;
        return shard.logs()
                .history()
                .withLastTrimmed(
                        partitions,
                        trimmed -> trimmed.stream().anyMatch(last -> after.isBefore(last) && last.stamp() <= since))
                .thenAccept(hasMissed -> {
                    if (hasMissed) {
                        throw knowsOfRetirement
                                ? overtaken()
                                : new BraidException(
                                        ErrorCode.UNAVAILABLE,
                                        "The shards before shard " + shard.id() + " are being retired.");
                    }
                });
    }

    private static BraidException overtaken() {
        return new BraidException(
                ErrorCode.CURSOR_EXPIRED,
                "Retention has removed changes that this reader had yet to get when it began at the earliest. Reload your copy, then read from earliest. A longer retention prevents this.");
    }

    /** Returns the partitions of which later shards than this one had given up changes when the reader started. */
    private CompletableFuture<PartitionSet> passedOverAfter(Shard shard, PartitionSet partitions, long earliestAt) {
        if (earliestAt <= shard.span().end() || partitions.isEmpty()) {
            return completedFuture(PartitionSet.NONE);
        }
        return leaders.acrossMoves(map -> {
            ShardRange range = map.range(shard.id());
            if (range == null || range.isOpen()) {
                return CompletableFuture.failedFuture(shard.span().moved());
            }
            List<CompletableFuture<PartitionSet>> answers = new ArrayList<>();
            map.after(shard.id()).forEachIn(range.from(), range.to(), (successor, from, to) -> {
                PartitionSet part = partitionsIn(partitions, from, to);
                if (!part.isEmpty()) {
                    answers.add(leaders.call(new ReadPassedOver(successor, part, earliestAt))
                            .thenApply(PassedOver::partitions));
                }
            });
            return Futures.all(answers).thenApply(PartitionSet::union);
        });
    }

    public CompletableFuture<PassedOver> answer(Shard shard, ReadPassedOver request) {
        ShardRange range = catalog.shardMap().range(shard.id());
        if (range == null || shard.closedStamp() < request.earliestAt()) {
            return Futures.refused(
                    ErrorCode.UNAVAILABLE, "Where shard " + shard.id() + " begins for this reader is not settled.");
        }
        History history = shard.logs().history();
        List<CompletableFuture<PartitionSet>> parts = new ArrayList<>();
        shard.marks()
                .startsAt(request.earliestAt(), request.partitions())
                .split(request.partitions())
                .tailMap(range.since(), false)
                .forEach((start, sameStart) -> history.trims()
                        .split(sameStart)
                        .values()
                        .forEach(sameTrim -> parts.add(changedBetween(history, sameTrim, range.since(), start))));
        parts.add(passedOverAfter(shard, request.partitions(), request.earliestAt()));
        return Futures.all(parts).thenApply(all -> new PassedOver(PartitionSet.union(all)));
    }

    /** Once a trim has overtaken the start in a partition, nothing says any more whether the reader is owed its older changes. */
    private static CompletableFuture<PartitionSet> changedBetween(
            History history, PartitionSet partitions, long since, long start) {
        Set<Long> changed = new HashSet<>();
        return history.withLastTrimmed(partitions, trimmed -> {
                    trimmed.stream()
                            .filter(last -> last.stamp() > since)
                            .forEach(last -> changed.add(last.partition()));
                    return trimmed.stream().mapToLong(Position::stamp).reduce(since, Math::max);
                })
                .thenCompose(after -> after > start
                        ? CompletableFuture.failedFuture(overtaken())
                        : history.survey(partitions, after, start, piece -> {
                                    for (RunIndex run = piece.runIndex(); run.next(); ) {
                                        changed.add(run.partition());
                                    }
                                })
                                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                        ? Futures.refused(
                                                ErrorCode.BUSY, "History was trimmed while its start was looked for.")
                                        : CompletableFuture.failedFuture(error)))
                .thenApply(surveyed -> PartitionSet.of(
                        changed.stream().mapToLong(Long::longValue).toArray()));
    }

    private PartitionSet partitionsIn(PartitionSet partitions, long from, long to) {
        return partitions.intersection(PartitionSet.union(catalog.tables().values().stream()
                .filter(table -> partitions.hasSomeOf(table.id()))
                .map(table -> table.tables().get(0).partitionsIn(from, to))
                .toList()));
    }
}
