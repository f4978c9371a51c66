package braid.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.history.EndPositions;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.LogPoint;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.shard.MoveProtocol.EndsPage;
import braid.shard.MoveProtocol.ReadEnds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Brings the ends of one shard's partitions to the leader of one successor, in pages. Most come before the shard ends, so that
 * writers wait only for those that have changed since.
 *
 * <p>A forced recovery may take changes from the shard that the successor has counted by then. That leaves a gap in the sequence
 * numbers, as it does after the move.
 */
final class EndTransfer {
    /** With the default window, a page has 4,096 ends. */
    private static final int WINDOW_BYTES_FOR_AN_END = 256;

    private static final int MOST_PASSES_AHEAD = 3;

    private final Shard successor;
    private final Leaders leaders;
    private final int giver;
    private final long from;
    private final long to;
    /** The successor's log has the ends as of this point in the giver's, but for the {@link #unlogged}. */
    private LogPoint taken = LogPoint.START;
    /** Less than a page waits here for the beginning, so that a shard with few partitions needs no index. */
    private List<Position> unlogged = List.of();

    EndTransfer(Shard successor, Leaders leaders, int giver, long from, long to) {
        this.successor = successor;
        this.leaders = leaders;
        this.giver = giver;
        this.from = from;
        this.to = to;
    }

    /** Logs ends until less than a page of them is left, or writes keep it from that. */
    CompletableFuture<?> takeAhead() {
        return passes(MOST_PASSES_AHEAD, false);
    }

    /** Once the shard has ended, logs all but a page of its ends, and returns the rest. */
    CompletableFuture<List<Position>> takeRest() {
        return passes(1, true);
    }

    private CompletableFuture<List<Position>> passes(int left, boolean isFinal) {
        ReadEnds request = new ReadEnds(giver, from, to, taken, 0, isFinal);
        List<Position> before = unlogged;
        return leaders.call(request).thenCompose(first -> {
            List<Position> kept = first.isFromStart() ? List.of() : before;
            if (first.next() == PartitionIds.END) {
                return completedFuture(
                        advance(first, latestOf(kept, EndPositions.decode(first.ends(), PartitionSet.ALL))));
            }
            return logFrom(first, request)
                    .thenApply(logged -> advance(first, kept))
                    .thenCompose(rest -> left > 1 ? passes(left - 1, isFinal) : completedFuture(rest));
        });
    }

    private List<Position> advance(EndsPage first, List<Position> rest) {
        taken = first.asOf();
        unlogged = rest;
        return rest;
    }

    private static List<Position> latestOf(List<Position> older, List<Position> newer) {
        Map<Long, Position> byPartition = new LinkedHashMap<>();
        Stream.concat(older.stream(), newer.stream()).forEach(end -> byPartition.put(end.partition(), end));
        return List.copyOf(byPartition.values());
    }

    private CompletableFuture<Void> logFrom(EndsPage page, ReadEnds first) {
        ReadEnds rest = new ReadEnds(giver, from, to, first.after(), page.next(), first.isFinal());
        return successor
                .submitFrom(page.asOf().stamp() + 1, new Command.InheritAhead(page.ends()))
                .thenCompose(logged -> page.next() == PartitionIds.END
                        ? completedFuture(null)
                        : leaders.call(rest).thenCompose(next -> logFrom(next, first)));
    }

    /** A table that this node's catalog lacks may only be new, and nothing else says where its partitions lie. */
    static CompletableFuture<EndsPage> answer(Shard giver, ReadEnds read, Catalog catalog, int windowBytes) {
        if (read.isFinal() && !giver.span().hasEnded()) {
            return Futures.refused(ErrorCode.CONFLICT, "Shard " + giver.id() + " has not ended.");
        }
        int lastTable = giver.logs().lastTable();
        return (lastTable == 0 || catalog.table(lastTable) != null ? completedFuture(null) : catalog.refresh())
                .thenCompose(known -> giver.logs().lastTable() == lastTable
                        ? pageOf(giver, read, catalog, Math.max(2, windowBytes / WINDOW_BYTES_FOR_AN_END))
                        : answer(giver, read, catalog, windowBytes));
    }

    private static CompletableFuture<EndsPage> pageOf(Shard giver, ReadEnds read, Catalog catalog, int most) {
        LogPoint asOf = LossJudge.endOf(giver);
        long after = LossJudge.has(giver, read.after(), catalog) ? read.after().stamp() : Stamps.NONE;
        return giver.logs()
                .endsAfter(after, partitionsOf(read, catalog), most)
                .thenApply(ends -> new EndsPage(
                        EndPositions.encode(ends.stream().sorted().toList()),
                        ends.size() < most
                                ? PartitionIds.END
                                : ends.get(most - 1).partition() + 1,
                        asOf,
                        after == Stamps.NONE));
    }

    private static PartitionSet partitionsOf(ReadEnds read, Catalog catalog) {
        return PartitionSet.union(catalog.tables().values().stream()
                        .map(feed -> feed.tables().get(0).partitionsEverIn(read.from(), read.to()))
                        .toList())
                .within(read.firstPartition(), PartitionIds.END);
    }
}
