package braid.topic.offset;

import static braid.model.Earliest.KEPT;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.DeletedRecords;
import braid.catalog.Keeping;
import braid.catalog.OffsetBases;
import braid.catalog.RangeMove;
import braid.catalog.RecoveredRanges;
import braid.compaction.CompactionProtocol.ValueLogFacts;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.SearchTime;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.CompactedProtocol.CompactedPage;
import braid.protocol.CompactedProtocol.ReadCompacted;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.ClaimOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.protocol.Numbering.Gap;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.GivenEarliest;
import braid.shard.ShardProtocol.GivenUp;
import braid.shard.ShardProtocol.LastingEarliest;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.subscription.TimesAhead;
import braid.shard.time.ShardDates;
import braid.topic.broker.TopicProtocol.FindTimestamp;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one stream of a feed's first layout. The offset at the end of a stamp is the sum of the partitions'
 * sequence numbers there, so offsets are dense, the same on every node, and stored nowhere.
 */
public final class Offsets {
    /** Skipping this many changes costs a reader less than another step of the search. */
    private static final long NEAR_CHANGES = 500;

    private static final long EXACTLY = -1;

    private static final Set<Goal> STARTS =
            EnumSet.of(Goal.EARLIEST, Goal.GIVEN_EARLIEST, Goal.RECENT_GIVEN_EARLIEST, Goal.FIRST_KEPT, Goal.TRIMMED);

    private static final long FIRST_STRIDE = Stamps.ofMillis(250);

    private record Point(long changes, long stamp, long stranded, boolean isTrimmedBySize) {
        Point(long changes, long stamp) {
            this(changes, stamp, 0, false);
        }
    }

    private final NodeContext context;
    private final Leaders leaders;
    private final EraStarts eraStarts;
    private final Feed feed;
    private final int stream;
    private final ShardMap map;
    private final StreamCounts counts;

    /** Null unless the topic is compacted. */
    private final @Nullable ValueLog values;

    /** A compacted topic has its records up to its last gap from its latest values, as if that history were trimmed. */
    private long historyAfter = Stamps.NONE;

    private Offsets(NodeContext context, EraStarts eraStarts, ShardMap map, Feed feed, int stream) {
        if (!feed.prefixes().isEmpty() || stream < 0 || stream >= feed.kafkaPartitions()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "'%s' has no Kafka partition %d.".formatted(feed.name(), stream));
        }
        this.context = context;
        this.leaders = context.leaders();
        this.eraStarts = eraStarts;
        this.feed = feed;
        this.stream = stream;
        this.map = map;
        this.counts = new StreamCounts(leaders, map, feed, stream);
        this.values = ValueLog.of(context, map, feed, stream);
    }

    public static CompletableFuture<Offset> find(NodeContext context, EraStarts eraStarts, FindOffset request) {
        context.leaders().requireRoom();
        Catalog catalog = context.catalog();
        boolean namesEra = request.goal() == Goal.LATEST && request.given() >= KafkaProtocol.LEAST_JUMP;
        CompletableFuture<?> current = namesEra ? catalog.refresh().exceptionally(down -> null) : completedFuture(null);
        return current.thenCompose(known -> catalog.requireFeed(request.feed()))
                .thenCompose(feed -> context.leaders()
                        .acrossMoves(map -> new Offsets(context, eraStarts, map, feed, request.stream())
                                .find(request, List.copyOf(catalog.recoveries()))));
    }

    public static CompletableFuture<Offset> claim(NodeContext context, EraStarts eraStarts, ClaimOffset claim) {
        context.leaders().requireRoom();
        FindOffset end = new FindOffset(claim.feed(), claim.stream(), Goal.LATEST, claim.offset());
        return context.catalog().requireFeed(claim.feed()).thenCompose(feed -> {
            // The founding shards stay, and so do the refusals that they keep.
            ShardMap founding = ShardMap.founding(feed.shards());
            var shards = new Offsets(context, eraStarts, founding, feed, claim.stream())
                    .counts
                    .partitionsIn(founding)
                    .keySet();
            int shard = shards.stream().findFirst().orElse(0);
            return RefusedOffsets.claim(context.leaders(), shard, feed, claim, () -> find(context, eraStarts, end));
        });
    }

    public static CompletableFuture<CompactedPage> readCompacted(
            NodeContext context, EraStarts eraStarts, ReadCompacted request) {
        context.leaders().requireRoom();
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> context.leaders()
                        .acrossMoves(map -> new Offsets(context, eraStarts, map, feed, request.partition())
                                .readCompacted(request.position())));
    }

    /** Finds out whether a partition has an offset within its retention that only the latest values can give. */
    public static CompletableFuture<Boolean> hasCompactedRecords(NodeContext context, Feed topic, int partition) {
        return context.leaders().acrossMoves(map -> {
            ValueLog log = ValueLog.of(context, map, topic, partition);
            StreamCounts counts = new StreamCounts(context.leaders(), map, topic, partition);
            return log == null
                    ? completedFuture(false)
                    : trimmedThrough(counts).thenCompose(trimmed -> log.beginsBeforeHistory(trimmed, counts));
        });
    }

    private CompletableFuture<CompactedPage> readCompacted(long position) {
        ValueLog log = values;
        if (log == null) {
            return Futures.refused(ErrorCode.CURSOR_EXPIRED, "Offset %d has passed retention.".formatted(position));
        }
        List<Recovery> recoveries = List.copyOf(context.catalog().recoveries());
        return gapsInHistory(recoveries)
                .thenCompose(none -> trimmedThrough())
                .thenCompose(trimmed -> log.requireCompacted(
                                context.catalog(),
                                context.clock().millis(),
                                position,
                                trimmed,
                                () -> lastingEarliest(0).thenApply(Point::isTrimmedBySize))
                        .thenApply(due -> trimmed))
                .thenCompose(trimmed -> log.read(position, trimmed).thenCompose(rows -> {
                    Position reached = rows.reached();
                    return (reached == null ? counts.through(trimmed) : completedFuture(reached.sequence()))
                            .thenApply(end -> new CompactedPage(
                                    rows.pieces(),
                                    Math.max(position, end),
                                    reached == null,
                                    recoveries.size(),
                                    context.catalog().dates()));
                }));
    }

    /** The recoveries were listed before anything is counted. A list that is out of date makes an offset unsafe. */
    private CompletableFuture<Offset> find(FindOffset request, List<Recovery> recoveries) {
        requireErasBegun();
        OffsetBases bases = OffsetBases.of(context.catalog(), feed, stream);
        return gapsInHistory(recoveries).thenCompose(gaps -> find(request, recoveries, bases, gaps));
    }

    private CompletableFuture<List<Gap>> gapsInHistory(List<Recovery> recoveries) {
        return new OffsetGaps(counts, eraStarts, recoveries)
                .find(this::trimmedThrough)
                .thenApply(gaps -> {
                    if (values != null && !gaps.isEmpty()) {
                        historyAfter = gaps.lastKey() + 1;
                    }
                    return List.copyOf(gaps.tailMap(historyAfter).values());
                });
    }

    /** The era of a successor that was recovered in its move begins where the successor does, which only the map will say. */
    private void requireErasBegun() {
        List<Recovery> recoveries = context.catalog().recoveriesOfChanges();
        if (!recoveries.isEmpty()
                && context.catalog().all(RangeMove.UNDER_WAY, "").stream()
                        .flatMap(move -> move.successors().stream())
                        .filter(next -> recoveries.stream().anyMatch(recovery -> recovery.concerns(next.shard())))
                        .anyMatch(next -> !counts.partitionsIn(StreamCounts.only(next.from(), next.to(), map.now()))
                                .isEmpty())) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "A shard that was recovered is in the middle of a move.");
        }
    }

    private CompletableFuture<Offset> find(
            FindOffset request, List<Recovery> recoveries, OffsetBases bases, List<Gap> gaps) {
        DeletedRecords deletions = DeletedRecords.of(context.catalog(), feed.id());
        List<Long> renumbered =
                List.copyOf(bases.renumberings(context.catalog(), feed).keySet());
        CompletableFuture<Numbering> numbering = Futures.all(bases.recoveries().stream()
                        .map(recovery -> keptBy(recovery, recoveries))
                        .toList())
                .thenApply(eras ->
                        new Numbering(recoveries.size(), bases.first(), eras, bases.bases(), gaps, 0, renumbered))
                .thenCompose(plain -> new RenumberedDeletions(counts, eraStarts, recoveries, deletions)
                        .addTo(plain, bases.recoveries(), this::trimmedThrough));
        long deletedBelow = deletions.offsetIn(stream);
        CompletableFuture<Point> found = switch (request.goal()) {
            case EARLIEST -> startOfValuesOr(true, () -> lastingEarliest(request.given()));
            case GIVEN_EARLIEST, RECENT_GIVEN_EARLIEST -> startOfValuesOr(true, () -> givenEarliest(request));
            case FIRST_KEPT -> startOfValuesOr(false, () -> earliestUnlessAt(request.given()));
            case TRIMMED -> startOfValuesOr(false, this::trimmed);
            case LATEST -> latest();
            case RECENT -> recent();
            case TIME -> within((first, last) -> atTime(request.given(), first, last));
            case STAMP_TIME -> within((first, last) -> from(Stamps.ofMillis(request.given()), first, last));
            case TIMESTAMP -> within((first, last) -> atTimestamp(request.given(), first, last, true));
            case KEPT_TIMESTAMP -> within((first, last) -> atTimestamp(request.given(), first, last, false));
            case DELETABLE ->
                numbering.thenCompose(known -> within((first, last) -> lastBefore(
                        Numbering.countAt(
                                Math.max(known.positionsDeleted(deletedBelow), known.positionsBelow(request.given())),
                                gaps),
                        request.position().stamp(),
                        first,
                        last)));
            case UNEXPIRED_SINCE ->
                startOfValuesOr(false, this::earliest).thenCompose(start -> requireNoneExpired(request.given(), start));
            case PAST_FORGOTTEN -> pastForgotten(request.given());
            case OFFSET -> within((first, last) -> near(Numbering.countAt(request.given(), gaps), first, last));
            case POSITION -> within((first, last) -> after(request.position(), first, last));
        };
        return found.thenCombine(numbering, (point, known) -> {
            long position = point.changes == Offset.NONE ? Offset.NONE : Numbering.positionAt(point.changes, gaps);
            long deleted = known.positionsDeleted(deletedBelow);
            boolean isDeleted = deletedBelow > 0
                    && STARTS.contains(request.goal())
                    && position != Offset.NONE
                    && position <= deleted;
            return new Offset(
                    isDeleted ? deleted : position,
                    point.stamp,
                    recoveries.size(),
                    known.eras(),
                    bases.first(),
                    bases.bases(),
                    isDeleted ? 0 : point.stranded,
                    !isDeleted && point.isTrimmedBySize,
                    request.goal() == Goal.EARLIEST ? feed.earliest() : KEPT,
                    gaps,
                    known.deletedBelow(),
                    renumbered);
        });
    }

    /** Returns the last point that is not beyond a position, nor beyond a stamp. */
    private CompletableFuture<Point> lastBefore(long position, long atMost, Point first, Point last) {
        if (position < first.changes() || atMost <= first.stamp()) {
            return completedFuture(first);
        }
        return (atMost < last.stamp() ? at(atMost) : completedFuture(last))
                .thenCompose(limit -> position >= limit.changes()
                        ? completedFuture(limit)
                        : search(position, first, limit, FIRST_STRIDE, EXACTLY));
    }

    private CompletableFuture<Long> keptBy(Recovery recovery, List<Recovery> all) {
        long kept = RecoveredRanges.ofKafkaPartition(context.catalog(), feed, stream).stream()
                .mapToLong(recovery::keptIn)
                .min()
                .orElseThrow();
        return earliest()
                .thenCompose(first -> kept < first.stamp()
                        ? trimmedEra(kept, all)
                        : eraStarts.get(feed, stream, kept, all, () -> at(kept).thenApply(Point::changes)));
    }

    /** A compacted topic still has records of the era before, which keep their offsets. */
    private CompletableFuture<Long> trimmedEra(long kept, List<Recovery> all) {
        ValueLog log = values;
        return log == null
                ? completedFuture(Offset.NONE)
                : eraStarts.get(feed, stream, kept, all, () -> log.positionAt(kept));
    }

    private CompletableFuture<Point> startOfValuesOr(boolean isLasting, Supplier<CompletableFuture<Point>> ofHistory) {
        ValueLog log = values;
        return log == null
                ? ofHistory.get()
                : trimmedThrough()
                        .thenCompose(trimmed -> log.keeping().standsInFor(trimmed)
                                ? log.start(trimmed, isLasting).thenApply(start -> new Point(start, Stamps.NONE))
                                : ofHistory.get());
    }

    private CompletableFuture<Point> earliest() {
        return trimmedThrough().thenCompose(this::at);
    }

    private CompletableFuture<Point> givenEarliest(FindOffset request) {
        boolean isExact = request.goal() == Goal.GIVEN_EARLIEST;
        long since = request.position().stamp();
        return atHighest(
                map, (shard, set) -> leaders.call(new GivenEarliest(shard, set, request.given(), since, isExact)));
    }

    /** Spares the count, which reads history files, if nothing has been trimmed since the caller last asked. */
    private CompletableFuture<Point> earliestUnlessAt(long knownStamp) {
        return trimmedThrough()
                .thenCompose(stamp -> stamp == knownStamp ? completedFuture(new Point(Offset.NONE, stamp)) : at(stamp));
    }

    private CompletableFuture<Long> trimmedThrough() {
        return trimmedThrough(counts).thenApply(stamp -> Math.max(historyAfter, stamp));
    }

    private static CompletableFuture<Long> trimmedThrough(StreamCounts counts) {
        return counts.each(
                        counts.map(),
                        (shard, set) ->
                                counts.leaders().call(new Earliest(shard, set)).thenApply(Stamped::stamp))
                .thenApply(stamps -> stamps.reduce(Stamps.NONE, Math::max));
    }

    private CompletableFuture<Point> trimmed() {
        Map<Integer, Long> last = new TreeMap<>();
        return counts.each(
                        map,
                        (shard, set) -> leaders.call(new Earliest(shard, set))
                                .thenApply(trim -> last.merge(shard, trim.stamp(), Math::max)))
                .thenApply(stamps -> stamps.max().orElse(Stamps.NONE))
                .thenCompose(highest -> counts.ownThrough(shard -> TableStamps.ofAll(requireNonNull(last.get(shard))))
                        .thenApply(changes -> new Point(changes, highest)));
    }

    /** Also counts the changes before that point which are within retention, and which their own shards keep. */
    private CompletableFuture<Point> lastingEarliest(long reader) {
        Map<Integer, GivenUp> given = new TreeMap<>();
        return counts.each(
                        map,
                        (shard, set) -> leaders.call(new LastingEarliest(shard, set, reader))
                                .thenApply(answer -> {
                                    given.put(shard, answer);
                                    return answer.through();
                                }))
                .thenCompose(stamps -> at(stamps.max().orElse(Stamps.NONE)))
                .thenCompose(first -> {
                    IntFunction<TableStamps> gone = shard -> given.values().stream()
                            .filter(other -> !other.silent().contains(shard)
                                    && map.before(shard).stream()
                                            .noneMatch(ended -> other.silent().contains(ended.shard())))
                            .map(GivenUp::lapsed)
                            .reduce(requireNonNull(given.get(shard)).byTable(), TableStamps::max);
                    boolean isTrimmedBySize =
                            first.changes > 0 && given.values().stream().anyMatch(GivenUp::isBySize);

                    return (counts.partitionsIn(map).entrySet().stream()
                                            .allMatch(part ->
                                                    gone.apply(part.getKey()).lowestIn(part.getValue()) == first.stamp)
                                    ? completedFuture(first.changes)
                                    : counts.ownThrough(gone))
                            .thenApply(
                                    old -> new Point(first.changes, first.stamp, first.changes - old, isTrimmedBySize));
                });
    }

    /** Counting closes every shard at the highest stamp, so a later write sorts after it whatever its clock. */
    private CompletableFuture<Point> latest() {
        return atHighest(map.now(), (shard, set) -> leaders.call(new Close(shard, Stamps.NONE)));
    }

    private CompletableFuture<Point> recent() {
        return counts.each(
                        map.now(),
                        (shard, set) -> leaders.call(new Count(shard, set, Long.MAX_VALUE))
                                .thenApply(Counted::changes))
                .thenApply(all -> new Point(all.sum(), Stamps.NONE));
    }

    private CompletableFuture<Point> within(BiFunction<Point, Point, CompletableFuture<Point>> search) {
        return earliest().thenCompose(first -> latest().thenCompose(last -> search.apply(first, last)));
    }

    private Instant timeOf(long stamp) {
        return context.catalog().dates().timeOf(stamp);
    }

    private CompletableFuture<Point> atTime(long millis, Point first, Point last) {
        return ShardDates.of(context, counts.partitionsIn(map).keySet())
                .thenCompose(byShard ->
                        from(ShardDates.least(byShard, dates -> firstStampAt(millis, dates, false)), first, last));
    }

    private CompletableFuture<Point> from(long firstStamp, Point first, Point last) {
        long before = Math.max(Stamps.NONE, firstStamp - 1);
        if (before < first.stamp()) {
            return Futures.refused(
                    ErrorCode.CURSOR_EXPIRED,
                    "Cannot start at %s: retention has removed changes up to %s. Seek to the beginning, or to a later time.%s"
                            .formatted(
                                    timeOf(before + 1),
                                    timeOf(first.stamp()),
                                    context.catalog().dates().noteBetween(before, first.stamp())));
        }
        long stamp = Math.min(before, last.stamp());
        return at(stamp).thenApply(found -> found.changes() < last.changes() ? found : new Point(Offset.NONE, stamp));
    }

    private CompletableFuture<Point> after(Position position, Point first, Point last) {
        if (position.completeStamp() < first.stamp()) {
            return Futures.refused(
                    ErrorCode.CURSOR_EXPIRED,
                    "Cannot resume at %s: retention has removed changes up to %s. Seek to earliest, or to a later point."
                            .formatted(timeOf(position.stamp()), timeOf(first.stamp())));
        }
        // Counting closes a stamp, and one in the future would carry the shards' clocks there.
        if (position.stamp() > last.stamp()) {
            return completedFuture(last);
        }
        return counts.each(
                        map.at(position.stamp()),
                        (shard, set) ->
                                position.changesIn(set, (part, stamp) -> counts.ask(new Count(shard, part, stamp))))
                .thenApply(all -> new Point(all.sum(), position.stamp()))
                .exceptionallyCompose(StreamCounts::retryIfTrimmed);
    }

    /**
     * A strict search is refused like one by the time of saving. What else was trimmed may have had any timestamp, as may a change that
     * a leap of the clocks has dated in the future.
     */
    private CompletableFuture<Point> atTimestamp(long millis, Point first, Point last, boolean isStrict) {
        return ShardDates.of(context, counts.partitionsIn(map).keySet())
                .thenCompose(byShard -> {
                    long due = ShardDates.least(byShard, dates -> firstStampAt(millis, dates, true));
                    return (isStrict
                                    ? requireNoneInValues(millis, first).thenCompose(none -> from(due, first, last))
                                    : completedFuture(first))
                            .thenCompose(kept -> counts.each(map.above(first.stamp()), (shard, set) -> {
                                Dates dates = requireNonNull(byShard.get(shard));
                                long firstStamp = firstStampAt(millis, dates, first.stamp() >= dates.lastBoundary());
                                ShardRange range = requireNonNull(map.range(shard));
                                long after = map.before(shard).isEmpty()
                                        ? first.stamp()
                                        : Math.max(first.stamp(), range.since());
                                return leaders.call(new FindTimestamp(
                                                shard,
                                                set,
                                                after,
                                                Math.min(last.stamp(), range.until()),
                                                millis,
                                                firstStamp,
                                                isStrict && Keeping.hasAllFields(context.catalog())))
                                        .thenApply(Stamped::stamp);
                            }));
                })
                .thenApply(stamps -> stamps.min().orElse(Long.MAX_VALUE))
                .thenCompose(stamp ->
                        stamp <= last.stamp() ? at(stamp - 1) : completedFuture(new Point(Offset.NONE, last.stamp())));
    }

    /** A producer's timestamp can lie after its record's saving, so the time of the trim does not rule the values out. */
    private CompletableFuture<Void> requireNoneInValues(long millis, Point first) {
        ValueLog log = values;
        return log == null || !log.keeping().standsInFor(first.stamp())
                ? completedFuture(null)
                : log.describe(first.stamp(), context.catalog()).thenAccept(facts -> {
                    if (facts.lastTimestamp() >= millis || hasExpiredSince(facts, millis)) {
                        throw new BraidException(
                                ErrorCode.CURSOR_EXPIRED, "A compacted record may be from that time or later.");
                    }
                });
    }

    /** Asks after the start was found, so that it hears of whatever lies before that. */
    private CompletableFuture<Point> requireNoneExpired(long millis, Point start) {
        ValueLog log = values;
        return log == null || start.changes() == 0
                ? completedFuture(start)
                : trimmedThrough()
                        .thenCompose(trimmed -> log.describe(trimmed, context.catalog()))
                        .thenApply(facts -> {
                            if (hasExpiredSince(facts, millis)) {
                                throw new BraidException(
                                        ErrorCode.CURSOR_EXPIRED,
                                        "Retention has removed records up to %s. Seek to the beginning, or to a later time."
                                                .formatted(timeOf(facts.expiredThrough())));
                            }
                            return start;
                        });
    }

    private boolean hasExpiredSince(ValueLogFacts facts, long millis) {
        return facts.expiredThrough() != Stamps.NONE
                && context.catalog().dates().millisOf(facts.expiredThrough()) >= millis;
    }

    private CompletableFuture<Point> pastForgotten(long sinceMillis) {
        ValueLog log = values;
        return log == null
                ? completedFuture(new Point(0, Stamps.NONE))
                : trimmedThrough()
                        .thenCompose(trimmed -> log.describe(trimmed, context.catalog()))
                        .thenApply(facts -> {
                            Position last = facts.forgotten();
                            boolean isMissed =
                                    last != null && context.catalog().dates().millisOf(last.stamp()) >= sinceMillis;
                            return new Point(isMissed ? requireNonNull(last).sequence() : 0, Stamps.NONE);
                        });
    }

    private long firstStampAt(long millis, Dates dates, boolean sinceTheLastShift) {
        return sinceTheLastShift && dates.isToCome(millis, context.clock().millis())
                ? dates.presentStampAt(millis)
                : dates.firstStampAt(millis, context.clock().latestMillis());
    }

    public static CompletableFuture<Stamped> search(Shard shard, FindTimestamp request) {
        if (shard.closedStamp() < request.through()) {
            throw new BraidException(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has a newer leader.", 10);
        }
        if (request.isStrict() && TimesAhead.reach(shard, request.partitions(), request.after(), request.millis())) {
            throw new BraidException(
                    ErrorCode.CURSOR_EXPIRED,
                    "Retention has removed a record whose producer dated it at that time or later. Seek to the beginning, or to a later time.");
        }
        return shard.logs()
                .firstStampReaching(
                        request.partitions(), request.after(), new SearchTime(request.millis(), request.firstStamp()))
                .thenApply(stamp -> new Stamped(stamp.orElse(Long.MAX_VALUE)))
                .exceptionallyCompose(StreamCounts::retryIfTrimmed);
    }

    private CompletableFuture<Point> near(long offset, Point first, Point last) {
        if (offset < first.changes()) {
            return Futures.refused(
                    ErrorCode.CURSOR_EXPIRED,
                    "Offset %d has passed retention; the oldest kept is %d.".formatted(offset, first.changes()));
        }
        return offset >= last.changes()
                ? completedFuture(last)
                : search(offset, first, last, FIRST_STRIDE, NEAR_CHANGES);
    }

    /** Steps back in growing strides, since most readers are near the end, and then halves. */
    private CompletableFuture<Point> search(long offset, Point below, Point above, long stride, long nearChanges) {
        long width = above.stamp() - below.stamp();
        if (offset - below.changes() <= nearChanges || width <= 1) {
            return completedFuture(below);
        }
        long step = Math.min(stride, width / 2);
        return at(above.stamp() - step)
                .thenCompose(probe -> probe.changes() <= offset
                        ? search(offset, probe, above, step, nearChanges)
                        : search(offset, below, probe, Math.min(step, Long.MAX_VALUE / 4) * 4, nearChanges));
    }

    private CompletableFuture<Point> atHighest(
            SlotShards shards, BiFunction<Integer, PartitionSet, CompletableFuture<Stamped>> ask) {
        return counts.each(shards, (shard, set) -> ask.apply(shard, set).thenApply(Stamped::stamp))
                .thenCompose(stamps -> at(stamps.max().orElse(Stamps.NONE)));
    }

    private CompletableFuture<Point> at(long stamp) {
        return counts.through(stamp).thenApply(changes -> new Point(changes, stamp));
    }
}
