package braid.merge;

import static java.util.Objects.requireNonNull;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeDates;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Owners;
import braid.model.Page;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.TraceMark.Point;
import braid.model.View;
import braid.peer.NodeContext;
import braid.shard.ShardProtocol.Fencing;
import braid.shard.ShardProtocol.News;
import braid.shard.ShardProtocol.OpenWatch;
import braid.shard.ShardProtocol.Stretch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Braids the shard subscriptions of one view into pages. It emits up to the least closed stamp of its shards, and asks
 * the others to close only when it holds a change that has to wait for them.
 *
 * <p>It works on one stretch of the stream at a time, from one hand-off to the next, in which the partitions stay the
 * same. The home shard's fence keeps it from running past a hand-off that it has not heard of. A stretch also ends where one of its
 * shards does, which readers do not notice. An ended shard lets no merger pass that stamp.
 */
public final class Merger implements PageSource {
    /** How much credit the shards have, by how much the node's {@link CreditBudget} could spare. */
    private enum Grant {
        /** Part of what any subscription takes. Most entries then wait their turn as {@link LargeEntries}. */
        BARE(2 << 10, 1),
        LEAN(64 << 10, 1 << 10),
        FULL(1 << 20, 64 << 10);

        private final int inAll;
        private final int leastForAShard;

        Grant(int inAll, int leastForAShard) {
            this.inAll = inAll;
            this.leastForAShard = leastForAShard;
        }

        int window(int shards) {
            return Math.max(leastForAShard, inAll / shards);
        }
    }

    /** A page of at least this part of the largest is compressed off the loop. For less, the trip costs more. */
    private static final int LARGE_PAGE_DIVISOR = 8;

    /**
     * Asking a shard to close costs three messages and a log entry. So a merger of hundreds of shards rests this long for
     * each that it has asked, or it would take all of its node.
     */
    private static final long REST_MICROS_A_SHARD = 150;

    private static final int TABLES_A_MICROSECOND = 2;

    /** A merger this near the present serves a reader that keeps up. */
    private static final long LIVE_MILLIS = 1_500;

    static final long HEARTBEAT_MICROS = 1_000_000;

    private final Mergers mergers;
    private final NodeContext context;
    private final View view;
    private final Sink sink;
    private final List<ShardSubscription> subscriptions = new ArrayList<>(1);
    /** Pieces in stream order that are complete up to {@link #merged}, and not yet in a page. */
    private final ArrayDeque<Piece> ready = new ArrayDeque<>(1);

    private final LargeEntries.Account largeEntries;
    private final CreditBudget.Claim readAhead;

    private Grant grant = Grant.BARE;
    private Feed feed;
    private @Nullable HandOff handOff;
    private long lastHandOff;

    /** The shards of the subscriptions, as the map had them when those were opened. */
    private List<ShardRange> ranges = List.of();

    private ShardMap shardMap = ShardMap.NONE;

    /** The first stamp at which one of those shards ends. */
    private long shardsEnd = ShardRange.OPEN;

    /** Whether a worker has the next page. A new stretch drops that page, and starts from {@link #position}. */
    private boolean packing;

    private int stretches;

    private Position position;
    private Lineage lineage;
    private long merged;
    private long awaited = Stamps.NONE;
    private long credit = WINDOW_BYTES;
    private long lastPageAt = Long.MIN_VALUE / 2;
    private boolean scheduled;
    private boolean resting;
    private boolean hasShifts;
    private boolean closed;

    Merger(Mergers mergers, Feed feed, View view, Position after, long earliestAt, Sink sink) {
        this.mergers = mergers;
        this.context = mergers.context;
        this.feed = feed;
        this.view = view;
        this.position = after;
        this.lineage = new Lineage(context.catalog().recoveries().size(), Lineage.UNKNOWN_EPOCH, earliestAt);
        this.sink = sink;
        this.largeEntries = mergers.largeEntries.newAccount(this::advanceSoon);
        this.readAhead = mergers.readAhead.newClaim();
    }

    @Override
    public void open() {
        mergers.add(this, feed.id());
        startStretch();
    }

    @Override
    public void release(int weight) {
        if (credit <= 0) {
            advanceSoon();
        }
        credit += weight;
    }

    @Override
    public long fetchedBytes() {
        return heldBytes() + WINDOW_BYTES - credit;
    }

    @Override
    public void await(long stamp) {
        if (stamp > awaited) {
            awaited = stamp;
            subscriptions.forEach(subscription -> subscription.await(stamp));
            advanceSoon();
        }
    }

    @Override
    public void close() {
        closed = true;
        mergers.remove(this);
        dropSubscriptions();
    }

    /** Returns the weight of what has come from shards and is not yet in a page. */
    long heldBytes() {
        return ready.stream().mapToLong(News::weightOf).sum()
                + subscriptions.stream().mapToLong(ShardSubscription::held).sum();
    }

    /** Returns how much it holds of what it has claimed. */
    long surplusBytes() {
        return Math.min(readAhead.bytes(), heldBytes());
    }

    /** Starts anew if one of its shards has ended, or is gone. */
    void onShardsMoved() {
        shardMap = context.catalog().shardMap();
        if (closed || ranges.stream().allMatch(range -> range.equals(shardMap.range(range.shard())))) {
            return;
        }
        boolean hasPassedAnEnd = ranges.stream()
                .map(range -> shardMap.range(range.shard()))
                .anyMatch(now -> now != null && now.until() < position.stamp());
        if (hasPassedAnEnd && lineage.hasEpoch()) {
            // A recovery had lost that end. Whether a reader has missed anything depends on its cursor.
            fail(new BraidException(ErrorCode.UNAVAILABLE, "A move of partitions that was lost is back on record."));
        } else {
            startStretch();
        }
    }

    /** Takes up the outcome of a proposal, and returns whether there was one. */
    boolean onCatalogChanged() {
        Feed now = context.catalog().feed(feed.id());
        if (closed || (now != null && (now.settled() == feed.settled() || !view.followsLayouts()))) {
            return false;
        }
        if (now == null) {
            fail(new BraidException(ErrorCode.NOT_FOUND, "Feed '" + feed.name() + "' was dropped."));
        } else {
            feed = now;
            startStretch();
        }
        return true;
    }

    void onSubscriptionFailed(BraidException reason) {
        if (reason.code() != ErrorCode.CURSOR_EXPIRED || !view.followsLayouts()) {
            fail(reason);
            return;
        }
        // What was trimmed may belong to a partition that the stream gave away in a move that is not known here yet.
        long settled = feed.settled();
        dropSubscriptions();
        Consumer<BraidException> failUnlessMoved = why -> {
            if (!onCatalogChanged() && feed.settled() == settled) {
                fail(why);
            }
        };
        Futures.whenDone(
                context.loop(), context.catalog().refresh(), fresh -> failUnlessMoved.accept(reason), failUnlessMoved);
    }

    void onNews(News news) {
        hasShifts |= news.dates() != null && !news.dates().shifts().isEmpty();
        boolean busy = !news.pieces().isEmpty() || news.heldBack() > 0;
        if (busy && claimMore(subscriptions.size())) {
            subscriptions.forEach(subscription -> subscription.widenTo(grant.window(subscriptions.size())));
        }
        int weight = news.weight();
        readAhead.onReceived(weight);
        mergers.onReceived(weight);
        wantHeartbeat();
        advanceSoon();
    }

    /** Returns whether it needs another. */
    boolean onHeartbeat() {
        if (subscriptions.stream().allMatch(ShardSubscription::hasAnswered)) {
            readAhead.shrinkTo(heldBytes());
        }
        // Progress that was not worth a page when it came must not wait for news that may never come.
        advanceSoon();
        return readAhead.bytes() > heldBytes();
    }

    private void wantHeartbeat() {
        if (!closed) {
            mergers.heartbeats.add(this);
        }
    }

    /** Advances at the end of this turn of the loop, so that what arrives together makes one page. */
    private void advanceSoon() {
        if (!scheduled) {
            scheduled = true;
            context.loop().execute(() -> {
                scheduled = false;
                advance();
            });
        }
    }

    private void startStretch() {
        dropSubscriptions();
        merged = position.completeStamp();
        if (view.followsLayouts() && feed.isTooLate(view.stream(), position)) {
            handOff = null;
            context.loop()
                    .execute(() -> fail(
                            feed.behindHorizon(view.stream(), context.catalog().dates())));
            return;
        }
        handOff = view.followsLayouts() ? mergers.handOffs.of(feed).next(view.stream(), position) : null;
        if (isAtHandOff() || isBeforeHorizon()) {
            advanceSoon();
            return;
        }
        int stretch = stretches;
        mergers.openings.addMerger(() -> {
            if (stretch != stretches) {
                return 0;
            }
            openSubscriptions();
            return OpeningPacer.SUBSCRIPTION_MICROS
                    + feed.tables().size() * Math.max(1, feed.prefixes().size()) / TABLES_A_MICROSECOND;
        });
    }

    private void openSubscriptions() {
        shardMap = context.catalog().shardMap();
        Owners owners = shardMap.at(position.completeStamp() + 1);
        SortedMap<Integer, PartitionSet> partitions = view.partitionsIn(feed, view.layoutAt(feed, end()), owners);
        lastHandOff = view.handOffBelow(mergers.handOffs.of(feed), end());
        ranges = partitions.keySet().stream()
                .map(shard -> requireNonNull(shardMap.range(shard)))
                .toList();
        shardsEnd = ranges.stream().mapToLong(ShardRange::until).reduce(ShardRange.OPEN, Math::min);
        long earliestAt = lineage.at(position).earliestAt();
        int shards = partitions.size();
        int window = (claimMore(shards) ? grant : Grant.BARE).window(shards);
        Stretch stretch =
                new Stretch(view, feed.layoutAt(position.completeStamp() + 1).version(), end());
        List<Table> wrapping = feed.tables().stream().filter(Table::wraps).toList();
        partitions.forEach((shard, set) -> {
            Fencing fencing = view.followsLayouts() && shard == view.homeIn(feed, owners)
                    ? new Fencing(feed.id(), view.stream(), feed.settled())
                    : null;
            ShardSubscription subscription = new ShardSubscription(
                    mergers.incomingSubscriptions,
                    this,
                    new OpenWatch(
                            0,
                            shard,
                            set,
                            feed.prefixes(),
                            position,
                            earliestAt,
                            lineage.recoveries(),
                            window,
                            fencing,
                            stretch),
                    seamsOf(wrapping, requireNonNull(shardMap.range(shard))));
            subscriptions.add(subscription);
            subscription.await(awaited);
            subscription.open();
        });
    }

    /** A move can give one shard the lowest and the highest partitions of a table that wraps. Returns the first of the highest. */
    private static long[] seamsOf(List<Table> wrapping, ShardRange range) {
        return wrapping.stream()
                .map(table -> table.partitionsIn(range.from(), range.to()).bounds())
                .filter(bounds -> bounds.length > 2)
                .mapToLong(bounds -> bounds[2])
                .toArray();
    }

    /** A window can fill again while its last contents are {@link #ready}, so it counts twice. */
    private boolean claim(Grant wanted, int shards) {
        boolean granted = readAhead.tryFor(2L * shards * wanted.window(shards), wanted == Grant.LEAN);
        grant = granted ? wanted : grant;
        return granted;
    }

    private boolean claimMore(int shards) {
        return (grant != Grant.FULL && claim(Grant.FULL, shards)) || (grant == Grant.BARE && claim(Grant.LEAN, shards));
    }

    private void advance() {
        while (!closed && credit > 0 && !packing) {
            largeEntries.releaseThrough(position.completeStamp());
            if (isAtHandOff()) {
                emit(Page.of(requireNonNull(handOff), lineage));
                if (!closed) {
                    startStretch();
                }
                return;
            }
            if (position.completeStamp() >= shardsEnd) {
                startStretch();
                return;
            }
            if (subscriptions.isEmpty() && isBeforeHorizon()) {
                emit(Page.of(position, Position.endOf(end()), lineage.withEpoch(Lineage.UNKNOWN_EPOCH), List.of()));
                continue;
            }
            if (ready.isEmpty() && !merge()) {
                return;
            }
            int startEpoch = lineage.hasEpoch() || mayBeAtHandOff() || isAtEndOfShard()
                    ? Lineage.UNKNOWN_EPOCH
                    : epochAt(position.stamp());
            if (startEpoch != Lineage.UNKNOWN_EPOCH) {
                emit(Page.at(
                        position, lineage.withEpoch(startEpoch))); // Cursors at the start are checked against this.
                continue;
            }
            if (ready.isEmpty() && !isProgressWanted()) {
                largeEntries.releaseThrough(merged);
                if (merged > position.completeStamp()) {
                    wantHeartbeat();
                }
                return;
            }
            packNextPage();
        }
    }

    /**
     * Takes from the shard subscriptions all that is complete, and asks for the rest. False until every shard has
     * answered.
     */
    private boolean merge() {
        if (subscriptions.isEmpty()) {
            return false;
        }
        long through = end();
        long needed = through == Long.MAX_VALUE ? Stamps.NONE : through;
        for (ShardSubscription subscription : subscriptions) {
            if (!subscription.hasAnswered()) {
                return false;
            }
            through = Math.min(through, subscription.through());
            needed = Math.max(needed, Math.min(subscription.lastHeld(), end()));
        }
        List<Piece> pieces = new ArrayList<>();
        for (ShardSubscription subscription : subscriptions) {
            subscription.drainTo(pieces, through);
        }
        askToClose(needed);
        largeEntries.fetch(
                subscriptions, through, end(), through > Stamps.ofMillis(context.stampMillis() - LIVE_MILLIS));
        pieces.sort(Piece.STREAM_ORDER);
        ready.addAll(pieces);
        merged = through;
        return true;
    }

    private void askToClose(long stamp) {
        if (resting) {
            return;
        }
        int asked = 0;
        for (ShardSubscription subscription : subscriptions) {
            asked += subscription.askToClose(stamp) ? 1 : 0;
        }
        if (asked > 0 && subscriptions.size() > NodeContext.MOST_SHARDS_IF_NARROW) {
            resting = true;
            context.loop().schedule(asked * REST_MICROS_A_SHARD, () -> {
                resting = false;
                advanceSoon();
            });
        }
    }

    /** Returns whether a page with no change in it is worth sending. The very first always is. */
    private boolean isProgressWanted() {
        long complete = position.completeStamp();
        if (lastPageAt == Long.MIN_VALUE / 2) {
            return true;
        }
        return merged > complete
                && (awaited > complete
                        || merged == end()
                        || merged > endOfEpochAt(complete + 1)
                        || context.loop().nowMicros() - lastPageAt >= HEARTBEAT_MICROS);
    }

    private void packNextPage() {
        List<Piece> pieces = new ArrayList<>();
        int limit = context.config().tuning().pageBytes();
        int bytes = 0;
        int bytesToCompress = 0;
        long last = Math.min(merged, endOfEpochAt(position.completeStamp() + 1));
        while (bytes < limit && !ready.isEmpty() && ready.getFirst().stamp() <= last) {
            Piece piece = ready.removeFirst();
            bytes += piece.rawBytes();
            bytesToCompress += piece.isCompressed() ? 0 : piece.rawBytes();
            pieces.add(piece);
        }
        Position to = !ready.isEmpty() && ready.getFirst().stamp() <= last
                ? pieces.get(pieces.size() - 1).end()
                : last > position.completeStamp() ? Position.endOf(last) : position;
        Position from = position;
        Lineage ofPage = from.equals(to) ? lineage : lineage.withEpoch(epochAt(to.stamp()));
        ChangeDates dates = pieces.isEmpty() || !hasShifts
                ? ChangeDates.NONE
                : datesOf(pieces.get(0).stamp(), to.stamp());
        if (bytesToCompress < limit / LARGE_PAGE_DIVISOR) {
            emit(Page.of(from, to, ofPage, pieces).datedBy(dates));
            return;
        }
        packing = true;
        int begunIn = stretches;
        Futures.whenDone(
                context.loop(),
                context.host()
                        .calculator()
                        .submit(() -> Page.of(from, to, ofPage, pieces).datedBy(dates)),
                page -> onPacked(begunIn, page),
                context.loop()::fail);
    }

    private ChangeDates datesOf(long first, long last) {
        List<Dates.Shift> usual =
                subscriptions.get(0).datesOf(ranges.get(0), first, last).shifts();
        return new ChangeDates(
                usual,
                IntStream.range(0, subscriptions.size())
                        .mapToObj(i -> subscriptions.get(i).datesOf(ranges.get(i), first, last))
                        .filter(own -> !own.shifts().equals(usual))
                        .toList());
    }

    private void onPacked(int begunIn, Page page) {
        if (begunIn == stretches) {
            packing = false;
            emit(page);
            advance();
        }
    }

    private void emit(Page page) {
        position = page.to();
        lineage = page.past(page.lineage());
        credit -= page.weight();
        if (credit <= 0) {
            largeEntries.leaveQueue(); // It could not use its turn.
        }
        lastPageAt = context.loop().nowMicros();
        mergers.onPage(page);
        context.counters().tracer().mark(Point.MERGED, view.stream(), page);
        sink.onPage(page);
    }

    /** Returns the last stamp of this stretch. */
    private long end() {
        return handOff == null ? shardsEnd : Math.min(shardsEnd, handOff.stamp());
    }

    /** The stream had no change up to its next hand-off then, and which shards it had is forgotten. */
    private boolean isBeforeHorizon() {
        return handOff != null && handOff.stamp() <= feed.horizonOf(view.stream());
    }

    private boolean isAtHandOff() {
        return handOff != null && position.completeStamp() >= handOff.stamp();
    }

    private int epochAt(long stamp) {
        int[] epochs = new int[subscriptions.size()];
        Arrays.setAll(
                epochs,
                i -> stamp <= ranges.get(i).since()
                                && shardMap.standsIn(ranges.get(i).shard(), stamp)
                        ? Lineage.UNKNOWN_EPOCH
                        : (int) subscriptions.get(i).epochs().at(stamp).value());
        return Lineage.withHandOff(Lineage.sum(epochs), lastHandOff);
    }

    /** The epoch at a hand-off is that of the shards before it, which may not be the shard subscriptions'.
     * Until the home shard has gone on, a reader may have passed one there that this node has not heard of. */
    private boolean mayBeAtHandOff() {
        long stamp = position.stamp();
        return view.followsLayouts()
                && stamp != Stamps.NONE
                && stamp == position.completeStamp()
                && ((merged <= stamp && position.equals(Position.passed(stamp)))
                        || stamp == feed.layoutAt(stamp + 1).since()
                        || stamp == feed.horizonOf(view.stream()));
    }

    /** The epoch there is that of the ended shard. */
    private boolean isAtEndOfShard() {
        return position.stamp() == position.completeStamp() && shardMap.hasEndAt(position.stamp());
    }

    private long endOfEpochAt(long stamp) {
        long end = Long.MAX_VALUE;
        for (ShardSubscription subscription : subscriptions) {
            end = Math.min(end, subscription.epochs().endOfStepAt(stamp));
        }
        return end;
    }

    private void dropSubscriptions() {
        subscriptions.forEach(ShardSubscription::close);
        subscriptions.clear();
        ranges = List.of();
        shardsEnd = ShardRange.OPEN;
        ready.clear();
        largeEntries.clear();
        readAhead.clear();
        grant = Grant.BARE;
        packing = false;
        stretches++;
    }

    void fail(BraidException reason) {
        if (!closed) {
            close();
            sink.onFailed(reason);
        }
    }
}
