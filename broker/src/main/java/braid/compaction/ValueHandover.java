package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.RangeMove;
import braid.catalog.RetentionRules;
import braid.compaction.CompactionProtocol.AdoptSnapshots;
import braid.compaction.CompactionProtocol.ExportValues;
import braid.compaction.CompactionProtocol.ImportState;
import braid.compaction.CompactionProtocol.Legacy;
import braid.compaction.CompactionProtocol.ReadImportState;
import braid.compaction.CompactionProtocol.ReadSnapshot;
import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Listing;
import braid.host.Loop;
import braid.latest.SnapshotPoints;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.Piece;
import braid.model.Position;
import braid.model.ShardRange;
import braid.model.Table;
import braid.peer.Leaders;
import braid.shard.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Passes latest values on when a {@link RangeMove} has ended a shard. A successor's first file of a table is a snapshot of its
 * partitions in the ended shards, as of their ends. Those keep their own files for the snapshots that began before the move, until
 * retention passes it. If the table has not changed by then, the successors take those over too. The move itself waits for none of this.
 */
final class ValueHandover {
    /** What is left to read of one table in one ended shard. */
    private record Share(int shard, Position after, long endPartition) {}

    private final Loop loop;
    private final Catalog catalog;
    private final Leaders leaders;

    /** By shard, since when this node has known it to have ended. */
    private final Map<Integer, Long> endedSince = new HashMap<>();

    ValueHandover(Loop loop, Catalog catalog, Leaders leaders) {
        this.loop = loop;
        this.catalog = catalog;
        this.leaders = leaders;
    }

    /** Answers an ended shard's question. */
    static CompletableFuture<ImportState> stateOf(TableValues values) {
        Shard shard = values.shard();
        Listing listing = values.listing();
        boolean isDone = !shard.span().predecessors().isEmpty()
                && (listing != null || shard.logs().lastStampOf(values.table()) == 0);
        // A trim of files that have only other tables' changes says nothing of this table's retention.
        return values.lastTrimmed()
                .thenApply(lastTrimmed -> new ImportState(
                        isDone,
                        lastTrimmed > values.inheritedThrough() || values.isReleased(),
                        shard.logs().lastStampOf(values.table()) > lastTrimmed));
    }

    /**
     * Hands over, in order, the rows that a successor inherits, and returns the rest of its legacy. Fails with {@code CURSOR_EXPIRED}
     * if the ended shards were retired before the table kept its values.
     */
    CompletableFuture<Legacy> fetch(TableValues values, Function<List<Piece>, CompletableFuture<?>> use) {
        return catalog.refresh().thenCompose(fresh -> {
            ArrayDeque<Share> left = sharesOf(values);
            long discarded = Keeping.of(catalog, values.table()).discarded();

            boolean isOfLog = values.isPinned(catalog);
            List<Legacy> legacies = new ArrayList<>();
            return Steps.repeat(loop, left, ArrayDeque::isEmpty, same -> {
                        Share share = left.remove();
                        return leaders.call(new ExportValues(
                                        share.shard, discarded, share.after, share.endPartition, isOfLog))
                                .thenCompose(exported -> {
                                    Position reached = exported.rows().reached();
                                    if (reached != null) {
                                        left.addFirst(new Share(share.shard, reached, share.endPartition));
                                    } else {
                                        legacies.add(exported.legacy());
                                    }
                                    return use.apply(exported.rows().pieces()).thenApply(used -> left);
                                });
                    })
                    .thenApply(all -> together(legacies));
        });
    }

    private static Legacy together(List<Legacy> legacies) {
        return new Legacy(
                legacies.stream()
                        .flatMap(each -> Stream.ofNullable(each.gap()))
                        .reduce(Gap::union)
                        .orElse(null),
                legacies.stream()
                        .flatMap(each -> each.expired().stream())
                        .distinct()
                        .toList(),
                legacies.stream()
                        .map(Legacy::ages)
                        .reduce(ValueAges::commonWith)
                        .orElse(ValueAges.NONE),
                legacies.stream()
                        .flatMap(each -> each.forgotten().stream())
                        .distinct()
                        .toList());
    }

    /** Has an ended shard give up a table's files, if its successors have the values and no snapshot needs them here. */
    CompletableFuture<Boolean> releaseIfDue(TableValues values, RangeMove move) {
        return Futures.all(move.successors().stream()
                        .map(successor -> leaders.call(new ReadImportState(successor.shard(), values.table())))
                        .toList())
                .thenCompose(states -> {
                    long last = values.shard().logs().lastStampOf(values.table());
                    SnapshotPoints lasting = values.points().from(last);
                    boolean isNeeded = states.stream().noneMatch(ImportState::hasTrimmedSince)
                            && !(last > values.inheritedThrough()
                                    && values.trimmedThrough() >= last
                                    && lasting.equals(SnapshotPoints.NONE));
                    if ((isNeeded && !hasEndedARetentionAgo(values))
                            || !states.stream().allMatch(ImportState::isDone)) {
                        return completedFuture(false);
                    }
                    boolean passesOn =
                            isNeeded && !lasting.equals(SnapshotPoints.NONE) && Keeping.hasAllFields(catalog);
                    return Futures.all(move.successors().stream()
                                    .filter(successor -> passesOn)
                                    .map(successor -> leaders.call(
                                            new AdoptSnapshots(successor.shard(), values.table(), lasting)))
                                    .toList())
                            .thenCompose(adopted -> values.shard()
                                    .update(values.toPassOn(
                                            Keeping.of(catalog, values.table()).discarded())))
                            .thenApply(stamp -> true);
                });
    }

    /** The inherited rows have the stamps at which their shards ended, so that stamp is kept too. */
    static CompletableFuture<Long> adopt(TableValues values, SnapshotPoints points, Loop loop) {
        return values.update(
                () -> {
                    long last = values.shard().logs().lastStampOf(values.table());
                    long inherited = values.inheritedThrough();
                    if (last > inherited || values.isReleased()) {
                        throw new BraidException(ErrorCode.BUSY, "The table has changed since the move.");
                    }
                    SnapshotPoints all = values.points().with(inherited, inherited);
                    for (SnapshotPoints.Span span : points.from(last).spans()) {
                        all = all.with(span.from(), span.through());
                    }
                    return List.of(values.toSet(all));
                },
                loop);
    }

    /** Has the successors of a shard that has given up its files read on in a snapshot, each in its own partitions. */
    static CompletableFuture<SnapshotRows> readOn(ReadSnapshot request, Table table, RangeMove move, Leaders leaders) {
        Position after = request.after();
        for (RangeMove.Successor next : move.successors()) {
            long[] bounds = table.partitionsIn(next.from(), next.to()).bounds();
            for (int i = 0; i < bounds.length; i += 2) {
                if (bounds[i] <= after.partition() && after.partition() < bounds[i + 1]) {
                    long end = Math.min(bounds[i + 1], request.endPartition());
                    return leaders.call(new ReadSnapshot(
                                    next.shard(),
                                    Lineage.UNKNOWN_EPOCH,
                                    after,
                                    end,
                                    request.prefixes(),
                                    request.mostRowBytes()))
                            .thenApply(rows -> rows.reached() != null || end == request.endPartition()
                                    ? rows
                                    : new SnapshotRows(rows.pieces(), new Position(after.stamp(), end, 0), 0));
                }
            }
        }
        return Futures.refused(ErrorCode.CURSOR_UNSAFE, "No successor has the partition.");
    }

    /** An idle table has no trim that would show it. */
    private boolean hasEndedARetentionAgo(TableValues values) {
        endedSince.keySet().removeIf(shard -> catalog.shardMap().range(shard) == null);
        long since = endedSince.computeIfAbsent(values.shard().id(), first -> loop.nowMicros());
        return (loop.nowMicros() - since) / 1000
                >= RetentionRules.of(catalog, values.table()).millisUnder(catalog.retentionMillis());
    }

    private ArrayDeque<Share> sharesOf(TableValues values) {
        ShardRange own = catalog.shardMap().range(values.shard().id());
        Table table = catalog.table(values.table());
        if (own == null || table == null) {
            throw new BraidException(ErrorCode.BUSY, "The catalog does not have the shard's range, or the table.");
        }
        List<Share> shares = new ArrayList<>();
        for (ShardRange ended : values.shard().span().predecessors()) {
            if (catalog.shardMap().range(ended.shard()) == null) {
                throw new BraidException(ErrorCode.CURSOR_EXPIRED, "Shard " + ended.shard() + " has been retired.");
            }
            if (ended.overlaps(own.from(), own.to())) {
                long[] bounds = table.partitionsIn(Math.max(own.from(), ended.from()), Math.min(own.to(), ended.to()))
                        .bounds();
                for (int i = 0; i < bounds.length; i += 2) {
                    shares.add(new Share(ended.shard(), new Position(ended.until(), bounds[i], 0), bounds[i + 1]));
                }
            }
        }
        shares.sort(Comparator.comparingLong(Share::endPartition));
        return new ArrayDeque<>(shares);
    }
}
