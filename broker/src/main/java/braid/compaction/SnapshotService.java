package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.EmptyStart;
import braid.catalog.Keeping;
import braid.catalog.RangeMove;
import braid.compaction.CompactionProtocol.AdoptSnapshots;
import braid.compaction.CompactionProtocol.ExportValues;
import braid.compaction.CompactionProtocol.ExportedValues;
import braid.compaction.CompactionProtocol.FindValue;
import braid.compaction.CompactionProtocol.FlushValues;
import braid.compaction.CompactionProtocol.FlushedValues;
import braid.compaction.CompactionProtocol.KeepSnapshot;
import braid.compaction.CompactionProtocol.Legacy;
import braid.compaction.CompactionProtocol.ReadSnapshot;
import braid.compaction.CompactionProtocol.RequireComplete;
import braid.compaction.CompactionProtocol.ReserveSnapshot;
import braid.compaction.CompactionProtocol.SnapshotReserved;
import braid.compaction.CompactionProtocol.SnapshotRows;
import braid.compaction.CompactionProtocol.ValueFound;
import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Listing;
import braid.latest.SnapshotScan;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.Table;
import braid.peer.NodeContext;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/** A shard leader's part in snapshots: it reserves their stamps, and reads their rows. */
final class SnapshotService {
    /** A snapshot's stamp is the highest of its shards'. Until the cluster has version 9, each keeps a span of this length for it. */
    private static final long RESERVED_STAMPS = Stamps.ofMillis(4_000);

    private final NodeContext context;
    private final Shards shards;

    private final Compactor compactor;
    private final ValueReader reader;
    private final SnapshotHolds holds;

    SnapshotService(NodeContext context, Shards shards, ValueReader reader, Compactor compactor, SnapshotHolds holds) {
        this.holds = holds;
        this.context = context;
        this.shards = shards;
        this.reader = reader;
        this.compactor = compactor;
    }

    void start() {
        shards.serve(ReserveSnapshot.class, this::reserve);
        shards.serve(KeepSnapshot.class, this::keep);
        shards.serve(
                AdoptSnapshots.class,
                (shard, request) -> ValueHandover.adopt(
                                new TableValues(shard, request.table()), request.points(), context.loop())
                        .thenApply(logged -> new Done()));
        shards.serve(FlushValues.class, this::flush);
        shards.serve(RequireComplete.class, this::requireComplete);
        shards.serve(ReadSnapshot.class, this::read);
        shards.serve(FindValue.class, this::find);
        shards.serve(ExportValues.class, this::export);
    }

    private static BraidException notKept(String table) {
        return new BraidException(
                ErrorCode.CONFLICT,
                "There is no snapshot of table '%s', since it keeps only the changes within its retention. See 'braid table set %1$s --keep latest'."
                        .formatted(table));
    }

    private CompletableFuture<SnapshotReserved> reserve(Shard shard, ReserveSnapshot request) {
        shard.span().requireReaching(Stamps.NONE);
        List<TableValues> tables = valuesOf(shard, request.tables());
        return Futures.all(tables.stream()
                        .map(values -> requireWhole(values, Long.MAX_VALUE))
                        .toList())
                .thenCompose(whole -> shard.close(request.atLeast()))
                .thenComposeAsync(
                        closed -> request.snapshot() == 0
                                ? reserveSpan(tables, closed)
                                : completedFuture(new SnapshotReserved(
                                        holds.hold(shard, request.snapshot(), request.tables()), Long.MAX_VALUE)),
                        context.loop());
    }

    private CompletableFuture<Done> keep(Shard shard, KeepSnapshot request) {
        List<TableValues> tables = valuesOf(shard, request.tables());
        long point = request.stamp();
        Supplier<List<Registers.Put>> puts = () -> tables.stream()
                .map(values -> values.toSet(values.points().with(point, point)))
                .toList();
        return holds.replace(
                        shard, request.snapshot(), point, () -> tables.get(0).update(puts, context.loop()))
                .thenApply(logged -> {
                    beginFlushes(tables, Math.min(point, logged));
                    return new Done();
                });
    }

    private CompletableFuture<SnapshotReserved> reserveSpan(List<TableValues> tables, long closed) {
        return (toReserve(tables).isEmpty()
                        ? completedFuture(closed)
                        : tables.get(0).update(() -> toReserve(tables), context.loop()))
                .thenApply(from -> {
                    beginFlushes(tables, from);
                    return new SnapshotReserved(
                            from,
                            tables.stream()
                                    .mapToLong(values -> values.points().endOfSpanAt(from))
                                    .min()
                                    .orElseThrow());
                });
    }

    /** All shards flush at once, and not each when the reader comes to it. */
    private void beginFlushes(List<TableValues> tables, long through) {
        tables.forEach(values ->
                Futures.whenDone(context.loop(), compactor.flushThrough(values, through), done -> {}, refusal -> {}));
    }

    private static List<TableValues> valuesOf(Shard shard, List<Integer> tables) {
        return tables.stream().map(table -> new TableValues(shard, table)).toList();
    }

    private static List<Registers.Put> toReserve(List<TableValues> tables) {
        Shard shard = tables.get(0).shard();
        long from = shard.closedStamp();
        return tables.stream()
                .filter(values -> values.points().endOfSpanAt(from) < from + RESERVED_STAMPS / 2)
                .map(values -> values.toSet(values.points().with(from, shard.nextStamp() + RESERVED_STAMPS)))
                .toList();
    }

    private CompletableFuture<Done> requireComplete(Shard shard, RequireComplete request) {
        long point = request.stamp();
        return (shard.closedStamp() >= point ? completedFuture(point) : shard.close(point))
                .thenComposeAsync(
                        closed -> {
                            shard.span().requireReaching(point);
                            return Futures.all(request.tables().stream()
                                    .map(table -> requireComplete(new TableValues(shard, table), request))
                                    .toList());
                        },
                        context.loop())
                .thenApply(all -> new Done());
    }

    /** Only a flush finds a record without a key. An ended shard that has given up its files has passed that on with them. */
    private CompletableFuture<Void> requireComplete(TableValues values, RequireComplete request) {
        long point = request.stamp();
        RangeMove move = values.shard().span().endedFor();
        if (move != null && values.isReleased()) {
            // Each slot takes one way only. Otherwise the questions would double with every split and merge.
            return Futures.all(move.successors().stream()
                            .filter(next -> next.from() < request.toSlot() && request.fromSlot() < next.to())
                            .map(next -> context.leaders()
                                    .call(new RequireComplete(
                                            next.shard(),
                                            List.of(values.table()),
                                            point,
                                            Math.max(request.fromSlot(), next.from()),
                                            Math.min(request.toSlot(), next.to()))))
                            .toList())
                    .thenRun(() -> {});
        }
        return requireFlushed(values, point).thenCompose(flushed -> requireWhole(values, point));
    }

    private CompletableFuture<FlushedValues> flush(Shard shard, FlushValues request) {
        shard.span().requireReaching(Long.MAX_VALUE);
        TableValues values = new TableValues(shard, request.table());
        return shard.close(request.through())
                .thenComposeAsync(closed -> requireFlushed(values, request.through()), context.loop())
                .thenCompose(flushed -> {
                    Gap loss = values.unacceptedLoss(context.catalog());
                    return (loss != null && request.voidsOlder()
                                    ? voidThrough(values, loss.through())
                                    : completedFuture(null))
                            .thenApply(gone -> new FlushedValues(loss != null
                                    || EmptyStart.refusalOfSnapshot(shard.id(), request.table(), context.catalog())
                                            != null));
                });
    }

    /** What is lost may have replaced or deleted any older row. The snapshots that had those rows go with them. */
    private CompletableFuture<Long> voidThrough(TableValues values, long stamp) {
        return values.update(() -> values.toVoidThrough(stamp), context.loop()).thenApply(logged -> {
            if (values.files().stream().anyMatch(file -> file.firstStamp() <= stamp)) {
                throw new BraidException(
                        ErrorCode.BUSY,
                        "Shard " + values.shard().id() + " is still removing the values from before the loss.",
                        1_000);
            }
            return logged;
        });
    }

    /** A table that keeps no values would never be flushed. */
    private CompletableFuture<Void> requireFlushed(TableValues values, long point) {
        Catalog catalog = context.catalog();
        return (values.areKept(catalog) ? CompletableFuture.<Void>completedFuture(null) : catalog.refresh())
                .thenCompose(known -> values.areKept(catalog)
                        ? reader.awaitFlush(values, point)
                        : CompletableFuture.failedFuture(notKept(values.nameIn(catalog))))
                .thenRun(() -> {
                    if (values.areDiscarded(catalog) || !values.reach(point)) {
                        throw stillCompacting(values.shard());
                    }
                });
    }

    private BraidException stillCompacting(Shard shard) {
        BraidException full = shards.lackOfRoom(shard);
        return full != null
                ? full
                : new BraidException(
                        ErrorCode.BUSY,
                        "Shard " + shard.id() + " is still compacting the changes that the snapshot needs.");
    }

    private CompletableFuture<SnapshotRows> read(Shard shard, ReadSnapshot request) {
        long point = request.after().stamp();
        if (shard.closedStamp() < point || Lineage.conflict(shard.marks().epochAt(point), request.epoch())) {
            return Futures.refused(
                    ErrorCode.UNAVAILABLE, "The log of shard " + shard.id() + " was replaced, or has another leader.");
        }
        TableValues values =
                new TableValues(shard, PartitionIds.table(request.after().partition()));
        RangeMove move = shard.span().endedFor();
        Table table = context.catalog().table(values.table());
        if (values.isReleased() && move != null && table != null) {
            return ValueHandover.readOn(request, table, move, context.leaders())
                    .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_UNSAFE)
                            ? refuseUnreserved(values, point)
                            : CompletableFuture.failedFuture(error));
        }
        if (!isReserved(values, point)) {
            return refuseUnreserved(values, point);
        }
        return reader.awaitFlush(values, point)
                .thenCompose(waited -> requireWhole(values, point))
                .thenCompose(whole -> reader.inTurn(turn -> scan(turn, values, request)));
    }

    private CompletableFuture<ValueFound> find(Shard shard, FindValue request) {
        TableValues values = new TableValues(shard, PartitionIds.table(request.partition()));
        return requireFlushed(values, request.closed())
                .thenCompose(flushed -> requireWhole(values, Long.MAX_VALUE))
                .thenCompose(whole -> findAfter(0, values, request));
    }

    /** The files always have the latest rows, so each part is read from those that are listed in its turn. */
    private CompletableFuture<ValueFound> findAfter(long sequence, TableValues values, FindValue request) {
        Shard shard = values.shard();
        return reader.inTurn(turn -> {
                    shard.span().requireReaching(Long.MAX_VALUE);
                    if (shard.closedStamp() < request.closed() || !values.reach(request.closed())) {
                        throw stillCompacting(shard);
                    }
                    long latest = Math.max(values.through(), values.inheritedThrough());
                    return turn.read(
                            shard,
                            new SnapshotScan.Query(
                                    values.files(),
                                    new Position(latest, request.partition(), sequence),
                                    request.partition() + 1,
                                    List.of(request.prefix())));
                })
                .thenCompose(rows -> rows.pieces().isEmpty() && rows.reached() != null
                        ? findAfter(rows.reached().sequence(), values, request)
                        : completedFuture(new ValueFound(!rows.pieces().isEmpty())));
    }

    /** An ended shard's values no longer change, so their stamp needs no reservation. */
    private CompletableFuture<ExportedValues> export(Shard shard, ExportValues request) {
        long end = request.after().stamp();
        TableValues values =
                new TableValues(shard, PartitionIds.table(request.after().partition()));
        return (mayExport(values, request) ? reader.awaitFlush(values, end) : completedFuture(false))
                .thenCompose(waited -> reader.inTurn(turn -> {
                    if (!mayExport(values, request) || !values.reach(end)) {
                        throw new BraidException(
                                ErrorCode.BUSY, "Shard " + shard.id() + " cannot hand over its latest values yet.");
                    }
                    Listing listing = values.listing();
                    Gap gap = values.isReleased()
                            ? new Gap(
                                    end,
                                    Keeping.of(context.catalog(), values.table())
                                            .accepted())
                            : listing == null ? null : listing.gap();
                    Legacy legacy = new Legacy(
                            gap,
                            listing == null ? List.of() : listing.expired(),
                            values.ages().through(end),
                            listing == null ? List.of() : listing.forgotten());
                    return turn.read(
                                    shard,
                                    new SnapshotScan.Query(
                                            values.files(),
                                            request.after(),
                                            request.endPartition(),
                                            List.of(),
                                            // An acceptance of the loss will go by the rows' stamps.
                                            request.isOfLog() || values.unacceptedLoss(context.catalog()) != null))
                            .thenApply(rows -> new ExportedValues(rows, legacy));
                }));
    }

    /** The map would not show the end, since a deposed leader's log may be behind it. */
    private boolean mayExport(TableValues values, ExportValues request) {
        Catalog catalog = context.catalog();
        return values.shard().span().hasEndedInLog()
                && values.areKept(catalog)
                && !values.areDiscarded(catalog)
                && Keeping.of(catalog, values.table()).discarded() == request.discarded();
    }

    private static boolean isReserved(TableValues values, long point) {
        return values.points().contains(point) && !values.isReleased();
    }

    /** The files are chosen in the same turn of the loop in which they are found to have all that the snapshot needs. */
    private CompletableFuture<SnapshotRows> scan(ValueReader.Turn turn, TableValues values, ReadSnapshot request) {
        long point = request.after().stamp();
        if (!isReserved(values, point)) {
            return refuseUnreserved(values, point);
        }
        if (!values.reach(point) || values.gapAt(point, context.catalog()) != null) {
            throw stillCompacting(values.shard());
        }
        return turn.read(
                values.shard(),
                new SnapshotScan.Query(
                        values.files(),
                        request.after(),
                        request.endPartition(),
                        request.prefixes(),
                        false,
                        Math.max(point, values.inheritedThrough())),
                request.mostRowBytes() > 0 ? request.mostRowBytes() : Integer.MAX_VALUE);
    }

    /**
     * A snapshot has expired only if something shows that. A stamp below the shard's beginning does not: its predecessors end at different
     * stamps, and the first one's slots are this shard's from there on.
     */
    private CompletableFuture<SnapshotRows> refuseUnreserved(TableValues values, long point) {
        Catalog catalog = context.catalog();
        LongPredicate hasExpired = trimmed -> (point < trimmed && trimmed > values.inheritedThrough())
                || point < Keeping.of(catalog, values.table()).discarded()
                || values.isReleased()
                || catalog.shardMap().standsIn(values.shard().id(), point);
        return values.lastTrimmed()
                .thenCompose(trimmed -> (hasExpired.test(trimmed)
                                ? CompletableFuture.<Void>completedFuture(null)
                                : catalog.refresh())
                        .thenCompose(known -> {
                            boolean isGivenUp = hasExpired.test(trimmed);
                            if (catalog.droppedTables().contains(values.table())) {
                                return Futures.refused(ErrorCode.NOT_FOUND, "The snapshot's table has been dropped.");
                            }
                            return Futures.refused(
                                    isGivenUp ? ErrorCode.CURSOR_EXPIRED : ErrorCode.CURSOR_UNSAFE,
                                    (isGivenUp
                                                    ? "Cannot read on in the snapshot of %s: retention has removed later changes, or the table has given up its latest values."
                                                    : "Cannot read on in the snapshot of %s: a restore or a forced recovery has given it up. Empty your copy, then read from snapshot again.")
                                            .formatted(catalog.dates().timeOf(point)));
                        }));
    }

    /** Refuses if the table may lack keys at a stamp. It goes by this node's copy of the catalog only if that has no objection. */
    private CompletableFuture<Void> requireWhole(TableValues values, long point) {
        return checkWhole(values, point)
                .exceptionallyCompose(
                        error -> context.catalog().refresh().thenCompose(fresh -> checkWhole(values, point)));
    }

    private CompletableFuture<Void> checkWhole(TableValues values, long point) {
        Catalog catalog = context.catalog();
        if (values.areDiscarded(catalog)) {
            return Futures.refused(
                    ErrorCode.BUSY, "Shard " + values.shard().id() + " is deleting latest values that were given up.");
        }
        if (!values.areKept(catalog)) {
            return CompletableFuture.failedFuture(notKept(values.nameIn(catalog)));
        }
        BraidException emptied = EmptyStart.refusalOfSnapshot(values.shard().id(), values.table(), catalog);
        if (emptied != null) {
            return CompletableFuture.failedFuture(emptied);
        }
        Gap gap = values.gapAt(point, catalog);
        if (gap != null && gap.isKeyless()) {
            return Futures.refused(
                    ErrorCode.CONFLICT,
                    ("A snapshot of table '%s' would be incomplete: it would lack a record without a key from %s, such as a TRUNCATE."
                                    + " Delete or write the keys that it concerns, then run 'braid table set %1$s --keep latest --complete'.")
                            .formatted(values.nameIn(catalog), catalog.dates().timeOf(gap.through())));
        }
        boolean mayHaveUnnotedGap =
                values.listing() == null && Keeping.of(catalog, values.table()).accepted() == 0;
        CompletableFuture<Long> lost = mayHaveUnnotedGap
                ? values.lastTrimmed()
                        .thenApply(last ->
                                values.listing() == null && last > values.inheritedThrough() ? last : Stamps.NONE)
                : completedFuture(gap == null ? Stamps.NONE : gap.through());
        return lost.thenAccept(through -> {
            if (through != Stamps.NONE) {

                throw new BraidException(
                        ErrorCode.CONFLICT,
                        ("A snapshot of table '%1$s' would be incomplete: retention has removed changes up to %2$s whose values are not"
                                        + " kept. Write every key again, then run 'braid table set %1$s --keep latest --complete'.%3$s")
                                .formatted(
                                        values.nameIn(catalog),
                                        catalog.dates().timeOf(through),
                                        gap != null
                                                        && gap.isLoss()
                                                        && Keeping.of(catalog, values.table())
                                                                .isForSnapshots()
                                                ? " That removes the older values, which the lost changes may have replaced."
                                                : ""));
            }
        });
    }
}
