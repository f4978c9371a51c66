package braid.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.HandOffIndexes;
import braid.catalog.Keeping;
import braid.group.CoordinatorProtocol.Expired;
import braid.group.CoordinatorProtocol.FindExpired;
import braid.group.CoordinatorProtocol.Trimmed;
import braid.group.CoordinatorProtocol.Unread;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.LinkProtocol.Failure;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Layout;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.model.StreamShares;
import braid.model.View;
import braid.peer.Leaders;
import braid.shard.ShardProtocol.Stretch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the checkpoints of one group that retention has passed, for workers whose pages may never hear from such a stream. Each page waits
 * for the shards that answer promptly. The others are asked in the background, for as long as workers ask for pages.
 *
 * <p>A checkpoint above the stamps to which its shards are trimmed costs no further message. The others are sent to each shard in batches, once
 * for each trim or recovery.
 */
final class ExpiryWatch {
    private static final long ROUND_MICROS = 500_000;
    private static final long PATIENCE_MICROS = 1_000_000;

    /** A stream's partitions take a range for each table of the feed. */
    private static final int RANGES_A_MESSAGE = 1_024;

    private record Refusal(Cursor checkpoint, int recoveries, Failure failure) {}

    private record Check(Cursor checkpoint, CompletableFuture<Void> done) {}

    /** The checks in a shard that was trimmed so far. A recovery voids them, as it does the refusals that they found. */
    private record Checks(Trimmed trimmed, int recoveries, Map<Integer, Check> byStream) {}

    private final Loop loop;
    private final Catalog catalog;
    private final Leaders leaders;
    private final ShardTrims trims;
    private final HandOffIndexes handOffs;
    private final Map<Integer, Refusal> refusals = new HashMap<>();
    private final Map<Integer, Checks> checksByShard = new HashMap<>();
    private final BitSet shardsBeingAsked = new BitSet();

    /** By shard, the streams that need it, at their checkpoints or at their ends. */
    private Map<Integer, BitSet> dependents = Map.of();

    private long nextRoundAt = Long.MIN_VALUE;

    ExpiryWatch(Loop loop, Catalog catalog, Leaders leaders, ShardTrims trims, HandOffIndexes handOffs) {
        this.loop = loop;
        this.catalog = catalog;
        this.leaders = leaders;
        this.trims = trims;
        this.handOffs = handOffs;
    }

    /** Begins a round of checks, unless one has just begun. */
    void check(GroupRecord group, Feed feed) {
        if (loop.nowMicros() < nextRoundAt) {
            return;
        }
        nextRoundAt = loop.nowMicros() + ROUND_MICROS;
        List<Cursor> checkpoints = IntStream.range(
                        0, Math.min(group.seats().size(), feed.homes().size()))
                .mapToObj(group::checkpoint)
                .toList();
        ShardMap map = catalog.shardMap();
        checksByShard.keySet().removeIf(shard -> map.range(shard) == null);
        Map<Integer, BitSet> byShard = byShard(checkpoints, feed, map);
        byShard.forEach((shard, streams) -> checkIn(
                map, shard, feed, streams.stream().mapToObj(checkpoints::get).toList()));

        BitSet all = new BitSet();
        all.set(0, checkpoints.size());
        addByShard(feed, feed.layout(), map.now(), all, byShard);
        all.stream()
                .forEach(stream -> byShard.computeIfAbsent(
                                map.now().shardAt(feed.homeSlot(stream)), home -> new BitSet())
                        .set(stream));
        dependents = byShard;
    }

    /** Completes once {@link #requireKept} knows of all that prompt shards have trimmed after these checkpoints. */
    CompletableFuture<?> confirm(List<Cursor> checkpoints, Feed feed) {
        Map<Integer, Cursor> byStream = new TreeMap<>();
        checkpoints.stream()
                .filter(at -> at.stream() < feed.homes().size())
                .forEach(at -> byStream.put(at.stream(), at));
        List<CompletableFuture<Boolean>> checks = new ArrayList<>();
        ShardMap map = catalog.shardMap();
        byShard(byStream.values(), feed, map)
                .forEach((shard, streams) -> checks.add(trims.trimmedNow(shard)
                        .thenCompose(trimmed -> trimmed.through() == Stamps.NONE
                                ? completedFuture(true)
                                : Futures.within(
                                        loop,
                                        PATIENCE_MICROS,
                                        checkBelow(
                                                        trimmed,
                                                        map,
                                                        shard,
                                                        feed,
                                                        streams.stream()
                                                                .mapToObj(byStream::get)
                                                                .toList())
                                                .thenApply(checked -> true),
                                        false))));
        return Futures.all(checks);
    }

    /** Returns, by shard, the streams that have yet to read it. */
    private static Map<Integer, BitSet> byShard(Collection<Cursor> checkpoints, Feed feed, ShardMap map) {
        Map<Long, BitSet> byLayout = new TreeMap<>();
        checkpoints.forEach(at -> byLayout.computeIfAbsent(layoutAfter(at, feed).since(), since -> new BitSet())
                .set(at.stream()));
        Map<Integer, BitSet> byShard = new TreeMap<>();
        byLayout.forEach((since, streams) -> addByShard(feed, feed.layoutAt(since + 1), map, streams, byShard));
        byShard.forEach((shard, streams) -> {
            ShardRange range = requireNonNull(map.range(shard));
            if (!range.isOpen()) {
                checkpoints.stream()
                        .filter(at -> at.position().completeStamp() >= range.until())
                        .forEach(at -> streams.clear(at.stream()));
            }
        });
        byShard.values().removeIf(BitSet::isEmpty);
        return byShard;
    }

    /** Throws if a checkpoint is known to have expired. */
    void requireKept(Cursor checkpoint, Feed feed) {
        if (checkpoint.position().stamp() <= feed.keptLayouts().get(0).since()
                && feed.isTooLate(checkpoint.stream(), checkpoint.position())) {
            throw Keeping.withRemedy(feed.behindHorizon(checkpoint.stream(), catalog.dates()), catalog, feed);
        }
        Refusal refusal = refusals.get(checkpoint.stream());
        if (refusal != null
                && refusal.checkpoint.equals(checkpoint)
                && refusal.recoveries == catalog.recoveries().size()) {
            throw Keeping.withRemedy(refusal.failure.toException(), catalog, feed);
        }
    }

    /** Returns the streams that need a shard which does not answer. */
    BitSet silentStreams() {
        BitSet silent = new BitSet();
        dependents.forEach((shard, streams) -> {
            if (trims.isSilent(shard)) {
                silent.or(streams);
            }
        });
        return silent;
    }

    /** Each shard has its own questions, so one that is down hides no other's answer. The next round asks it again. */
    private void checkIn(ShardMap map, int shard, Feed feed, List<Cursor> checkpoints) {
        if (shardsBeingAsked.get(shard)) {
            return;
        }
        shardsBeingAsked.set(shard);
        CompletableFuture<Void> checked =
                trims.trimmedThrough(shard).thenCompose(trimmed -> checkBelow(trimmed, map, shard, feed, checkpoints));
        RequestBoundary.run(
                loop, () -> checked, done -> shardsBeingAsked.clear(shard), down -> shardsBeingAsked.clear(shard));
    }

    private CompletableFuture<Void> checkBelow(
            Trimmed trimmed, ShardMap map, int shard, Feed feed, List<Cursor> checkpoints) {
        int recoveries = catalog.recoveries().size();
        Map<Integer, Check> checks = checksByShard.compute(
                        shard,
                        (same, before) ->
                                before != null && before.trimmed.equals(trimmed) && before.recoveries == recoveries
                                        ? before
                                        : new Checks(trimmed, recoveries, new HashMap<>()))
                .byStream;
        Set<CompletableFuture<Void>> awaited = new LinkedHashSet<>();
        List<Cursor> unchecked = new ArrayList<>();
        for (Cursor at : checkpoints) {
            Check check = checks.get(at.stream());
            if (check != null && check.checkpoint.equals(at) && !check.done.isCompletedExceptionally()) {
                awaited.add(check.done);
            } else if (at.position().completeStamp() < trimmed.through()) {
                unchecked.add(at);
            }
        }
        CompletableFuture<Void> asked = ask(map, shard, feed, unchecked);
        unchecked.forEach(at -> checks.put(at.stream(), new Check(at, asked)));
        awaited.add(asked);
        return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> ask(ShardMap map, int shard, Feed feed, List<Cursor> checkpoints) {
        if (checkpoints.isEmpty()) {
            return completedFuture(null);
        }
        int count = Math.min(
                checkpoints.size(), Math.max(1, RANGES_A_MESSAGE / feed.tables().size()));
        StreamShares shares = new StreamShares(feed);
        List<Unread> batch = checkpoints.subList(0, count).stream()
                .map(at -> unreadAfter(at, map, shard, feed, shares))
                .toList();
        int recoveries = catalog.recoveries().size();
        return leaders.call(new FindExpired(shard, batch))
                .thenCompose(found -> found.expired().isEmpty()
                        ? completedFuture(null)
                        : requireCurrent(feed).thenRun(() -> {
                            for (Expired each : found.expired()) {
                                Cursor at = checkpoints.get(each.index());
                                refusals.put(at.stream(), new Refusal(at, recoveries, each.failure()));
                            }
                        }))
                .thenCompose(noted -> ask(map, shard, feed, checkpoints.subList(count, checkpoints.size())));
    }

    /** What was trimmed may belong to a partition that the stream gave away in a move that is not known here yet. */
    private CompletableFuture<Void> requireCurrent(Feed feed) {
        return catalog.refresh().thenRun(() -> {
            Feed now = catalog.feed(feed.id());
            if (now == null || now.settled() != feed.settled()) {
                throw new BraidException(ErrorCode.BUSY, "The streams of '" + feed.name() + "' have just moved.");
            }
        });
    }

    private Unread unreadAfter(Cursor at, ShardMap map, int shard, Feed feed, StreamShares shares) {
        Layout layout = layoutAfter(at, feed);
        HandOff next = handOffs.of(feed)
                .next(at.stream(), Position.passed(at.position().completeStamp()));
        return new Unread(
                Objects.requireNonNull(shares.of(at.stream(), layout, map).get(shard))
                        .partitions(),
                map.startIn(shard, at.position()),
                at.lineage().earliestAt(),
                new Stretch(
                        View.of(feed, at.stream()), layout.version(), next == null ? Long.MAX_VALUE : next.stamp()));
    }

    /** For a checkpoint at a hand-off, this is the layout beyond it. */
    private static Layout layoutAfter(Cursor checkpoint, Feed feed) {
        return feed.layoutAt(checkpoint.position().completeStamp() + 1);
    }

    private static void addByShard(
            Feed feed, Layout layout, SlotShards owners, BitSet streams, Map<Integer, BitSet> byShard) {
        Map<Integer, BitSet> shardsOf = new HashMap<>();
        feed.markShards(
                layout,
                owners,
                stream -> streams.get(stream) ? shardsOf.computeIfAbsent(stream, key -> new BitSet()) : null);
        shardsOf.forEach((stream, shards) -> shards.stream()
                .forEach(shard ->
                        byShard.computeIfAbsent(shard, key -> new BitSet()).set(stream)));
    }
}
