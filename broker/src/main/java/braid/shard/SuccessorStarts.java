package braid.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.history.History;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.ShardRange;
import braid.peer.Leaders;
import braid.shard.MoveProtocol.PassedOver;
import braid.shard.MoveProtocol.ReadPassedOver;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps gaps out of what a reader gets from the earliest change. Each shard is trimmed by itself, so a successor can have given
 * up changes of a partition while an ended shard still has older ones. The reader must leave out those too.
 */
final class SuccessorStarts {
    private final Catalog catalog;
    private final Leaders leaders;

    SuccessorStarts(Catalog catalog, Leaders leaders) {
        this.catalog = catalog;
        this.leaders = leaders;
    }

    /** Returns the partitions of which later shards than this one had given up changes when the reader started. */
    CompletableFuture<PartitionSet> passedOverAfter(Shard shard, PartitionSet partitions, long earliestAt) {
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

    CompletableFuture<PassedOver> answer(Shard shard, ReadPassedOver request) {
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

    /** A trim that has overtaken the start adds partitions, but their reader is then told that it has missed changes. */
    private static CompletableFuture<PartitionSet> changedBetween(
            History history, PartitionSet partitions, long since, long start) {
        Set<Long> changed = new HashSet<>();
        return history.withLastTrimmed(partitions, trimmed -> {
                    trimmed.stream()
                            .filter(last -> last.stamp() > since)
                            .forEach(last -> changed.add(last.partition()));
                    return trimmed.stream().mapToLong(Position::stamp).reduce(since, Math::max);
                })
                .thenCompose(after -> history.survey(partitions, after, start, piece -> {
                    for (RunIndex run = piece.runIndex(); run.next(); ) {
                        changed.add(run.partition());
                    }
                }))
                .thenApply(surveyed -> PartitionSet.of(
                        changed.stream().mapToLong(Long::longValue).toArray()))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? Futures.refused(ErrorCode.BUSY, "History was trimmed while its start was looked for.")
                        : CompletableFuture.failedFuture(error));
    }

    private PartitionSet partitionsIn(PartitionSet partitions, long from, long to) {
        return partitions.intersection(PartitionSet.union(catalog.tables().values().stream()
                .filter(table -> partitions.hasSomeOf(table.id()))
                .map(table -> table.tables().get(0).partitionsIn(from, to))
                .toList()));
    }
}
