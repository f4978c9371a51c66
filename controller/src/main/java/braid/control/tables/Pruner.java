package braid.control.tables;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Committed;
import braid.link.Futures;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.placement.PlacementPlanner;
import braid.reshape.Pruning;
import braid.retention.RetentionProtocol.CountKept;
import braid.shard.Fences;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.LastChanges;
import braid.shard.ShardProtocol.NoteEmptied;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: drops the old layouts of which retention has left no change, and their fences. That can expire
 * the cursors of idle streams with many hand-offs, so it is done only once the catalog has grown large.
 */
public final class Pruner {
    private static final Logger LOG = LoggerFactory.getLogger(Pruner.class);
    private static final int ROUNDS_PER_RETENTION = 8;
    private static final long LONGEST_PAUSE_MILLIS = 600_000;
    private static final long LOOK_MICROS = 250_000;

    /** Bounds the log entries that a round makes. */
    private static final int MAX_LAYOUTS_A_ROUND = 256;

    /** What one shard has of a feed, and the stamp of the last change that it has trimmed of that. */
    private record Part(ShardRange range, PartitionSet partitions, long trimmed, ShardMap map) {}

    private final NodeContext context;
    private final Leaders leaders;
    private final CatalogCopy catalog;
    private final Editor editor;

    private long lastRoundMicros = Long.MIN_VALUE / 2;

    public Pruner(NodeContext context, CatalogCopy catalog, Editor editor) {
        this.context = context;
        this.leaders = context.leaders();
        this.catalog = catalog;
        this.editor = editor;
    }

    public void start() {
        editor.whileLeading(LOOK_MICROS, this::roundIfDue);
    }

    /** The pause is worked out anew each time, since the retention can change. */
    private CompletableFuture<?> roundIfDue() {
        long pauseMillis = Math.min(catalog.shortestRetentionMillis() / ROUNDS_PER_RETENTION, LONGEST_PAUSE_MILLIS);
        if (context.loop().nowMicros() - lastRoundMicros < pauseMillis * 1000) {
            return completedFuture(null);
        }
        lastRoundMicros = context.loop().nowMicros();
        return round();
    }

    private CompletableFuture<?> round() {
        if (catalog.bytes() <= context.config().tuning().catalogBytesBeforePruning()) {
            return completedFuture(null);
        }
        return Futures.all(catalog.feeds().stream()
                .filter(feed -> feed.keptLayouts().size() > 2)
                .map(this::prune)
                .toList());
    }

    /** The parts are found anew after the count, since it may have seen a shard's first trim. */
    private CompletableFuture<Void> prune(Feed feed) {
        return partsOf(feed)
                .thenCompose(before -> countEmptied(feed, before, countOld(feed, before)))
                .thenCompose(count -> count == 0
                        ? completedFuture(null)
                        : partsOf(feed).thenCompose(after -> drop(feed, after, count)));
    }

    private CompletableFuture<List<Part>> partsOf(Feed feed) {
        ShardMap map = catalog.shardMap();
        List<CompletableFuture<Part>> parts = feed.partitionsOf(View.WHOLE_FEED, feed.layout(), map).entrySet().stream()
                .map(each -> leaders.call(new Earliest(each.getKey(), each.getValue()))
                        .thenApply(earliest -> new Part(
                                requireNonNull(map.range(each.getKey())), each.getValue(), earliest.stamp(), map)))
                .toList();
        return Futures.all(parts);
    }

    /**
     * Counts the layouts that ended before the feed's last trimmed change, so that no clock has a say. The last two stay,
     * for a repeat of the request that made the last.
     */
    private static int countOld(Feed feed, List<Part> parts) {
        long trimmed = parts.stream().mapToLong(Part::trimmed).max().orElse(Stamps.NONE);
        List<Layout> layouts = feed.keptLayouts();
        return (int) layouts.subList(1, layouts.size() - 1).stream()
                .limit(MAX_LAYOUTS_A_ROUND)
                .takeWhile(next -> next.since() < trimmed)
                .count();
    }

    /** Returns {@code count} if no shard keeps a change of that many layouts, and otherwise tries half as many. */
    private CompletableFuture<Integer> countEmptied(Feed feed, List<Part> parts, int count) {
        if (count == 0) {
            return completedFuture(0);
        }
        long end = feed.keptLayouts().get(count).since();
        return Futures.all(parts.stream()
                        .map(part -> keepsChangeThrough(part, end))
                        .toList())
                .thenCompose(
                        keeps -> keeps.contains(true) ? countEmptied(feed, parts, count / 2) : completedFuture(count));
    }

    /** Closes the stamp first, or a shard with a slow clock could yet save a change below it. */
    private CompletableFuture<Boolean> keepsChangeThrough(Part part, long end) {
        long stamp = Math.min(end, part.range.until());
        if (part.range.since() >= stamp) {
            return completedFuture(false);
        }

        return leaders.call(new Close(part.range.shard(), stamp))
                .thenCompose(closed -> leaders.call(new CountKept(part.range.shard(), part.partitions, stamp)))
                .thenApply(kept -> kept.stamp() != stamp || kept.changes() > 0);
    }

    private CompletableFuture<Void> drop(Feed feed, List<Part> parts, int count) {
        long oldestKept = feed.keptLayouts().get(count).version();
        long since = feed.keptLayouts().get(count).since();
        return Futures.all(IntStream.range(0, feed.homes().size())
                        .mapToObj(stream -> catalog.shardMap().now().shardAt(feed.homeSlot(stream)))
                        .distinct()
                        .map(home -> Fences.mergeThrough(leaders, home, feed.id(), oldestKept))
                        .toList())
                .thenCompose(merged -> Futures.all(parts.stream()
                        // A successor may have a note of inherited changes, which must not fall behind the layouts.
                        .filter(part -> part.trimmed != Stamps.NONE || part.range.since() != Stamps.NONE)
                        .map(part -> noteEmptied(part.range.shard(), feed, oldestKept, since)
                                .thenApply(note -> withoutInherited(feed, part, note)))
                        .toList()))
                .thenCompose(notes -> context.host()
                        .worker(PlacementPlanner.WORKER)
                        .submit(() -> Pruning.drop(feed, count, lastChangesIn(notes))))
                .thenCompose(pruned -> editor.edit(draft -> record(draft, feed, pruned)))
                .thenRun(() -> LOG.info("Feed {} keeps its layouts from number {} on", feed.name(), oldestKept));
    }

    /** A feed can be large, so it goes only to a leader whose copy of the catalog is behind. */
    private CompletableFuture<LastChanges> noteEmptied(int shard, Feed feed, long layout, long since) {
        return leaders.call(new NoteEmptied(shard, feed.id(), layout, since, null))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.NOT_FOUND)
                        ? leaders.call(new NoteEmptied(shard, feed.id(), layout, since, feed))
                        : CompletableFuture.failedFuture(error));
    }

    /** A successor cannot tell which streams had the changes before its beginning. Predecessors that still answer for those can. */
    private static LastChanges withoutInherited(Feed feed, Part part, LastChanges note) {
        Predicate<Position> othersAnswer = change -> change.stamp() != Stamps.NONE
                && change.stamp() <= part.range.since()
                && !feed.partitionsOf(View.WHOLE_FEED, feed.layout(), part.map.at(change.stamp()))
                        .containsKey(part.range.shard());
        return new LastChanges(
                othersAnswer.test(note.floor()) ? Position.START : note.floor(),
                note.lasts().stream()
                        .filter(last -> !othersAnswer.test(last.position()))
                        .toList());
    }

    private static IntFunction<Position> lastChangesIn(List<LastChanges> notes) {
        BinaryOperator<Position> later = BinaryOperator.maxBy(Comparator.naturalOrder());
        Position floor = notes.stream().map(LastChanges::floor).reduce(Position.START, later);
        Map<Integer, Position> lasts = new HashMap<>();
        notes.forEach(note -> note.lasts().forEach(last -> lasts.merge(last.stream(), last.position(), later)));
        return stream -> later.apply(floor, lasts.getOrDefault(stream, floor));
    }

    private void record(Draft draft, Feed basis, Feed pruned) {
        Feed now = catalog.feed(basis.id());
        if (now == null || now.oldestKept() != basis.oldestKept()) {
            return;
        }
        draft.put(
                Schema.FEED,
                now.id(),
                requireNonNull(catalog.get(Schema.FEED, now.id())).prunedLike(pruned));
        now.layouts().stream()
                .map(Layout::version)
                .filter(pruned::hasDropped)
                .forEach(version -> draft.erase(Schema.LAYOUT, Committed.name(now.id(), version)));
    }
}
