package braid.merge;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.HandOffIndexes;
import braid.catalog.ProgressTable;
import braid.compaction.CompactionProtocol.ReadSnapshot;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeDates;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.Table;
import braid.model.View;
import braid.peer.NodeContext;
import braid.shard.Fences;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.move.MoveProtocol.ReadCursorEpoch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages of a view's snapshot. All its rows have the snapshot's stamp, and so follow each other by partition and sequence
 * number: there is nothing to merge, and it asks one shard after another. Its last page reaches the end of that stamp, where its
 * subscribers become ordinary ones and leave.
 */
final class SnapshotSource implements PageSource {
    /** Neighbouring partitions of one table in one shard. */
    private record Range(int shard, long from, long end) {}

    private final NodeContext context;
    private final HandOffIndexes handOffs;
    private final CompleteSnapshots complete;
    private final View view;
    private final long point;
    private final Sink sink;
    private final LargeEntries.Account room;
    private final ArrayDeque<Range> unread = new ArrayDeque<>();
    private final Map<Integer, Integer> epochs = new HashMap<>();
    private List<String> prefixes = List.of();
    private Position position;
    private Lineage lineage;
    private long credit = WINDOW_BYTES;

    /** The size of the next row, if its shard has only announced it. */
    private int heldBack;

    private boolean asking = true;
    private @Nullable BraidException refusal;
    private boolean answered;
    private boolean closed;

    SnapshotSource(
            NodeContext context,
            HandOffIndexes handOffs,
            CompleteSnapshots complete,
            LargeEntries largeEntries,
            View view,
            Position after,
            Lineage lineage,
            Sink sink) {
        this.context = context;
        this.handOffs = handOffs;
        this.complete = complete;
        this.view = view;
        this.point = lineage.snapshotStamp();
        this.position = after;
        this.lineage = lineage;
        this.sink = sink;
        this.room = largeEntries.newAccount(() -> context.loop().execute(this::goOn));
    }

    @Override
    public void open() {
        whenAnswered(
                requireLayout()
                        .thenComposeAsync(known -> context.catalog().requireFeed(view.feed()), context.loop())
                        .thenCompose(feed -> context.leaders().acrossMoves(map -> plan(feed, map))),
                epoch -> lineage = lineage.withEpoch(epoch));
    }

    @Override
    public void release(int weight) {
        credit += weight;
        goOn();
    }

    @Override
    public long fetchedBytes() {
        return WINDOW_BYTES - credit;
    }

    @Override
    public void await(long stamp) {
        // Every step of progress is a page anyway.
    }

    @Override
    public void close() {
        closed = true;
        if (!asking) {
            room.clear();
        }
    }

    /** The present catalog has the layout of the snapshot's stamp. So has any copy that knows of every fence in the stream's home up to there. */
    private CompletableFuture<Void> requireLayout() {
        Catalog catalog = context.catalog();
        Feed feed = catalog.feed(view.feed());
        if (!view.followsLayouts()) {
            return completedFuture(null);
        } else if (feed == null || !view.existsIn(feed)) {
            return catalog.refresh();
        }
        return complete.refreshSoon()
                .thenCompose(isFresh -> isFresh
                        ? completedFuture(null)
                        : context.leaders()
                                .call(new ReadRegisters(
                                        view.homeIn(feed, catalog.shardMap().now()),
                                        Fences.prefix(feed.id(), view.stream())))
                                .thenCompose(fences -> Fences.limit(fences.registers(), feed.settled()) > point
                                        ? completedFuture(null)
                                        : catalog.refresh()));
    }

    /** Finds what is left to read, and returns the view's epoch at the snapshot's stamp. */
    private CompletableFuture<Integer> plan(Feed feed, ShardMap map) {
        if (view.followsLayouts() && point <= feed.horizonOf(view.stream())) {
            throw feed.behindHorizon(view.stream(), context.catalog().dates());
        }
        prefixes = feed.prefixes();
        unread.clear();
        epochs.clear();
        List<Range> ranges = new ArrayList<>();
        List<CompletableFuture<Void>> asked = new ArrayList<>();
        view.partitionsAt(feed, map, point).forEach((shard, partitions) -> {
            long[] bounds = partitions.bounds();
            for (int i = 0; i < bounds.length; i += 2) {
                ranges.add(new Range(shard, bounds[i], bounds[i + 1]));
            }
            asked.add(context.leaders()
                    .call(new ReadCursorEpoch(shard, point, point))
                    .thenAccept(epoch ->
                            epochs.put(shard, map.standsIn(shard, point) ? Lineage.UNKNOWN_EPOCH : epoch.id())));
        });
        List<Integer> vouching = ProgressTable.vouchingAmong(feed.tables(), context.catalog()).stream()
                .map(Table::id)
                .toList();
        ranges.stream()
                .filter(range -> !vouching.contains(PartitionIds.table(range.from)))
                .filter(range -> position.isBefore(point, range.end, 0))
                .sorted(Comparator.comparingLong(Range::from))
                .forEach(unread::add);
        // A cursor past the start was given after the check, and a stream that a later resize has added has no row to
        // be wrong.
        boolean needsCheck = position.stamp() < point && !unread.isEmpty();
        return Futures.all(asked)
                .thenCompose(closed -> needsCheck ? complete.require(feed, view, map, point) : completedFuture(null))
                .thenApply(all -> view.epochAt(
                        handOffs.of(feed),
                        Position.endOf(point),
                        Lineage.sum(epochs.values().stream().mapToInt(id -> id).toArray())));
    }

    private void goOn() {
        if (!asking && (closed || refusal != null)) {
            room.clear();
        }
        if (refusal != null && !asking) {
            failOnceDrained(refusal);
            return;
        }
        if (asking || closed || credit <= 0) {
            return;
        }
        room.releaseThrough(point);
        if (heldBack > 0 && !room.tryTake(point, heldBack)) {
            return;
        }
        asking = true;
        Range range = unread.peek();
        if (range == null) {
            context.loop().execute(() -> emit(Position.endOf(point), List.of()));
            return;
        }
        Position after = position.isBefore(point, range.from, 0) ? new Position(point, range.from, 0) : position;
        int mostRowBytes = AdoptedVersion.in(context.catalog()) >= 9 ? Math.max(Limits.OUTSIZE_BYTES, heldBack) : 0;
        ReadSnapshot request = new ReadSnapshot(
                range.shard, requireNonNull(epochs.get(range.shard)), after, range.end, prefixes, mostRowBytes);
        whenAnswered(context.leaders().call(request), rows -> {
            Position reached = rows.reached();
            heldBack = rows.heldBack();
            if (reached == null) {
                unread.remove();
            }
            emit(reached == null ? new Position(point, range.end, 0) : reached, rows.pieces());
        });
    }

    private <T> void whenAnswered(CompletableFuture<T> answer, Consumer<T> use) {
        Futures.whenDone(
                context.loop(),
                answer,
                value -> {
                    use.accept(value);
                    asking = false;
                    goOn();
                },
                why -> {
                    refusal = why;
                    asking = false;
                    goOn();
                });
    }

    /** It waits until the pages are taken. A subscriber that is still being checked would begin anew, again and again. */
    private void failOnceDrained(BraidException why) {
        if (why.isRetryable() || credit >= WINDOW_BYTES) {
            asking = true;
            context.loop().execute(() -> {
                if (!closed) {
                    close();
                    sink.onFailed(why);
                }
            });
        }
    }

    /** The start is confirmed only once a shard has served from it, so that no reader takes an expired cursor for sound. */
    private void emit(Position to, List<Piece> pieces) {
        if (!closed && !answered && position.stamp() == point) {
            sink.onPage(Page.at(position, lineage));
        }
        answered = true;
        if (!closed) {
            Page page = Page.of(position, to, lineage, pieces)
                    .datedBy(new ChangeDates(context.catalog().dates().shifts(), List.of()));
            position = to;
            credit -= page.weight();
            sink.onPage(page);
        }
    }
}
