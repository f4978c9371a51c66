package braid.topic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.DeletedRecords;
import braid.catalog.ExpiryResets;
import braid.catalog.OffsetBases;
import braid.catalog.RangeMove;
import braid.catalog.RecoveredRanges;
import braid.catalog.RetentionRules;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Owners;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.SearchTime;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.model.Table;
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
import braid.retention.RetentionProtocol.CountKept;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.GivenEarliest;
import braid.shard.ShardProtocol.GivenUp;
import braid.shard.ShardProtocol.LastingEarliest;
import braid.shard.ShardProtocol.Stamped;
import braid.topic.TopicProtocol.FindTimestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of one stream of a feed's first layout. The offset at the end of a stamp is the sum of the partitions'
 * sequence numbers there, so offsets are dense, the same on every node, and stored nowhere.
 */
final class Offsets {
    /** Skipping this many changes costs a reader less than another step of the search. */
    private static final long NEAR_CHANGES = 500;

    private static final long EXACTLY = -1;

    private static final Set<Goal> STARTS =
            EnumSet.of(Goal.EARLIEST, Goal.GIVEN_EARLIEST, Goal.RECENT_GIVEN_EARLIEST, Goal.FIRST_KEPT, Goal.TRIMMED);

    private static final long FIRST_STRIDE = Stamps.ofMillis(250);

    private record Point(long changes, long stamp, long stranded) {
        Point(long changes, long stamp) {
            this(changes, stamp, 0);
        }
    }

    private final NodeContext context;
    private final Leaders leaders;
    private final EraStarts eraStarts;
    private final Feed feed;
    private final int stream;
    private final ShardMap map;

    /** A compacted topic has its records up to its last gap from its latest values. */
    private long historyAfter = Stamps.NONE;

    private final @Nullable ValueLog values;

    private Offsets(NodeContext context, EraStarts eraStarts, ShardMap map, Feed feed, int stream) {
        if (!feed.prefixes().isEmpty()
                || stream < 0
                || stream >= feed.topicLayout().streams()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "'%s' has no Kafka partition %d.".formatted(feed.name(), stream));
        }
        this.context = context;
        this.leaders = context.leaders();
        this.eraStarts = eraStarts;
        this.feed = feed;
        this.stream = stream;
        this.map = map;
        this.values = ValueLog.of(context, map, feed, stream);
    }

    static CompletableFuture<Offset> find(NodeContext context, EraStarts eraStarts, FindOffset request) {
        context.leaders().requireRoom();
        Catalog catalog = context.catalog();
        boolean namesEra = request.goal() == Goal.LATEST && request.given() >= KafkaProtocol.LEAST_JUMP;
        CompletableFuture<?> current = namesEra ? catalog.refresh().exceptionally(down -> null) : completedFuture(null);
        return current.thenCompose(known -> catalog.requireFeed(request.feed()))
                .thenCompose(feed -> context.leaders()
                        .acrossMoves(map -> new Offsets(context, eraStarts, map, feed, request.stream())
                                .find(request, List.copyOf(catalog.recoveries()))));
    }

    static CompletableFuture<Offset> claim(NodeContext context, EraStarts eraStarts, ClaimOffset claim) {
        context.leaders().requireRoom();
        FindOffset end = new FindOffset(claim.feed(), claim.stream(), Goal.LATEST, claim.offset());
        return context.catalog().requireFeed(claim.feed()).thenCompose(feed -> {
            ShardMap founding =
                    ShardMap.founding(feed.shards()); // These shards stay, and so do the refusals that they keep.
            var shards = new Offsets(context, eraStarts, founding, feed, claim.stream())
                    .partitionsIn(founding)
                    .keySet();
            int shard = shards.stream().findFirst().orElse(0);
            return RefusedOffsets.claim(context.leaders(), shard, feed, claim, () -> find(context, eraStarts, end));
        });
    }

    static CompletableFuture<CompactedPage> readCompacted(
            NodeContext context, EraStarts eraStarts, ReadCompacted request) {
        context.leaders().requireRoom();
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> context.leaders()
                        .acrossMoves(map -> new Offsets(context, eraStarts, map, feed, request.partition())
                                .readCompacted(request.position())));
    }

    private CompletableFuture<CompactedPage> readCompacted(long position) {
        ValueLog log = values;
        if (log == null) {
            return Futures.refused(ErrorCode.CURSOR_EXPIRED, "Offset %d has passed retention.".formatted(position));
        }
        int recoveries = context.catalog().recoveries().size();
        Dates dates = context.catalog().dates();
        return gapsInHistory(context.catalog().recoveries())
                .thenCompose(none -> trimmedThrough())
                .thenCompose(trimmed -> log.read(position, trimmed).thenCompose(rows -> {
                    Position reached = rows.reached();
                    return (reached == null
                                    ? at(trimmed).thenApply(Point::changes)
                                    : completedFuture(reached.sequence()))
                            .thenApply(end -> new CompactedPage(
                                    rows.pieces(), Math.max(position, end), reached == null, recoveries, dates));
                }));
    }

    /** The recoveries were listed before anything is counted. A list that is out of date makes an offset unsafe. */
    private CompletableFuture<Offset> find(FindOffset request, List<Recovery> recoveries) {
        requireErasBegun();
        return gapsInHistory(recoveries).thenCompose(gaps -> find(request, recoveries, gaps));
    }

    private CompletableFuture<List<Gap>> gapsInHistory(List<Recovery> recoveries) {
        return gapsByEnd(recoveries).thenApply(gaps -> {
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
                        .anyMatch(next -> !partitionsIn(only(next.from(), next.to(), map.now()))
                                .isEmpty())) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "A shard that was recovered is in the middle of a move.");
        }
    }

    private CompletableFuture<Offset> find(FindOffset request, List<Recovery> recoveries, List<Gap> gaps) {
        OffsetBases bases = OffsetBases.of(context.catalog(), feed, stream);
        CompletableFuture<Numbering> numbering = Futures.all(bases.recoveries().stream()
                        .map(recovery -> keptBy(recovery, recoveries))
                        .toList())
                .thenApply(eras -> new Numbering(recoveries.size(), bases.first(), eras, bases.bases(), gaps));
        long deletedBelow = DeletedRecords.of(context.catalog(), feed.id()).offsetIn(stream);
        boolean resets = ExpiryResets.of(context.catalog(), feed.id()).all();
        CompletableFuture<Point> found = switch (request.goal()) {
            case EARLIEST -> startOfValuesOr(true, () -> lastingEarliest(readerOf(request)));
            case GIVEN_EARLIEST, RECENT_GIVEN_EARLIEST -> startOfValuesOr(true, () -> givenEarliest(request));
            case FIRST_KEPT -> startOfValuesOr(false, () -> earliestUnlessAt(request.given()));
            case TRIMMED -> startOfValuesOr(false, this::trimmed);
            case LATEST -> latest();
            case RECENT -> recent();
            case TIME -> within((first, last) -> from(firstStampAt(request.given()), first, last));
            case STAMP_TIME -> within((first, last) -> from(Stamps.ofMillis(request.given()), first, last));
            case TIMESTAMP -> within((first, last) -> atTimestamp(request.given(), first, last, true));
            case KEPT_TIMESTAMP ->
                numbering.thenCompose(known -> within((first, last) -> (deletedBelow == 0
                                ? completedFuture(first)
                                : lastBefore(
                                        Numbering.countAt(known.positionsBelow(deletedBelow), gaps),
                                        Long.MAX_VALUE,
                                        first,
                                        last))
                        .thenCompose(kept -> atTimestamp(request.given(), kept, last, false))));
            case OFFSET -> within((first, last) -> near(Numbering.countAt(request.given(), gaps), first, last));
            case DELETABLE ->
                numbering.thenCompose(known -> {
                    long position =
                            Numbering.countAt(known.positionsBelow(Math.max(deletedBelow, request.given())), gaps);
                    // Below a start that retention has set, other shards may keep changes that nobody has deleted.
                    return within((first, last) -> position < first.changes() && !feed.isPinned()
                            ? completedFuture(new Point(0, Stamps.NONE))
                            : lastBefore(position, request.position().stamp(), first, last));
                });
            case POSITION -> within((first, last) -> after(request.position(), first, last));
        };
        return found.thenCombine(numbering, (counted, known) -> {
            Point point = counted.changes == Offset.NONE
                    ? counted
                    : new Point(Numbering.positionAt(counted.changes, gaps), counted.stamp, counted.stranded);
            long deleted = known.positionsBelow(deletedBelow);
            Point kept = STARTS.contains(request.goal()) && point.changes != Offset.NONE && point.changes <= deleted
                    ? new Point(deleted, point.stamp)
                    : point;
            return new Offset(
                    kept.changes,
                    kept.stamp,
                    recoveries.size(),
                    known.eras(),
                    known.first(),
                    known.bases(),
                    resets ? 0 : kept.stranded,
                    deleted,
                    resets,
                    gaps);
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
                        .thenCompose(trimmed -> log.start(trimmed, isLasting))
                        .thenApply(start -> new Point(start, Stamps.NONE));
    }

    private CompletableFuture<Long> trimmedThrough() {
        return each(map, (shard, set) -> leaders.call(new Earliest(shard, set)).thenApply(Stamped::stamp))
                .thenApply(this::startAmong);
    }

    private CompletableFuture<Point> earliest() {
        return atHighest((shard, set) -> leaders.call(new Earliest(shard, set)));
    }

    private CompletableFuture<Point> givenEarliest(FindOffset request) {
        boolean isExact = request.goal() == Goal.GIVEN_EARLIEST;
        long since = request.position().stamp();
        return atHighest(
                (shard, set) -> leaders.call(new GivenEarliest(shard, set, readerOf(request), since, isExact)));
    }

    /** Returns the number under which shards know a reader of this stream, or 0 if the request names none. */
    private long readerOf(FindOffset request) {
        return request.given() == 0 ? 0 : (request.given() * 1021 + 31 * feed.identity() + stream) | Long.MIN_VALUE;
    }

    /** Spares the count, which reads history files, if nothing has been trimmed since the caller last asked. */
    private CompletableFuture<Point> earliestUnlessAt(long knownStamp) {
        return trimmedThrough()
                .thenCompose(stamp -> stamp == knownStamp ? completedFuture(new Point(Offset.NONE, stamp)) : at(stamp));
    }

    private CompletableFuture<Point> trimmed() {
        Map<Integer, Long> lastTrimmed = new TreeMap<>();
        return each(
                        map,
                        (shard, set) -> leaders.call(new Earliest(shard, set))
                                .thenApply(last -> lastTrimmed.merge(shard, last.stamp(), Math::max)))
                .thenCompose(known -> countAt(shard -> requireNonNull(lastTrimmed.get(shard))))
                .thenApply(changes -> new Point(changes, Stamps.NONE));
    }

    /** Also counts the changes before that point which are within retention, and which their own shards keep. */
    private CompletableFuture<Point> lastingEarliest(long reader) {
        Map<Integer, GivenUp> given = new TreeMap<>();
        return each(
                        map,
                        (shard, set) -> leaders.call(new LastingEarliest(shard, set, reader))
                                .thenApply(answer -> {
                                    given.put(shard, answer);
                                    return answer.through();
                                }))
                .thenApply(this::startAmong)
                .thenCompose(this::at)
                .thenCompose(first -> stranded(first, given, GivenUp::retainedAfter)
                        .thenCompose(stranded -> stranded == 0
                                ? completedFuture(first)
                                : stranded(first, given, GivenUp::lastingAfter)
                                        .thenCompose(lasting -> lasting == 0
                                                ? Futures.refused(
                                                        ErrorCode.BUSY,
                                                        "The changes before the start are about to pass retention.")
                                                : completedFuture(new Point(first.changes, first.stamp, stranded)))));
    }

    /** A stamp that is past retention in one shard is taken to be so in the others, unless they know better. */
    private CompletableFuture<Long> stranded(
            Point first, Map<Integer, GivenUp> given, ToLongFunction<GivenUp> retainedAfter) {
        long lapsed = given.values().stream().mapToLong(GivenUp::lapsed).max().orElse(Stamps.NONE);
        ToLongFunction<GivenUp> goneThrough =
                own -> Math.max(own.through(), Math.min(lapsed, retainedAfter.applyAsLong(own)));
        CompletableFuture<Long> inOtherShards =
                given.values().stream().allMatch(own -> goneThrough.applyAsLong(own) == first.stamp)
                        ? completedFuture(0L)
                        : countAt(shard -> goneThrough.applyAsLong(requireNonNull(given.get(shard))))
                                .thenApply(gone -> first.changes - gone);
        return inOtherShards.thenCombine(strandedInOtherTables(first.stamp, lapsed), Math::max);
    }

    /** What is past the shortest retention of the feed's tables may be within that of the others, and a size limit spares small ones. */
    private CompletableFuture<Long> strandedInOtherTables(long through, long lapsed) {
        Catalog catalog = context.catalog();
        long shortest = RetentionRules.shortestMillisOf(catalog, feed);
        Map<Integer, Long> past = feed.tables().stream()
                .filter(table ->
                        RetentionRules.of(catalog, table.id()).millisUnder(catalog.retentionMillis()) == shortest)
                .collect(Collectors.toMap(Table::id, table -> lapsed));
        if (feed.tables().size() == 1
                || through == Stamps.NONE
                || (lapsed == through && past.size() == feed.tables().size())) {
            return completedFuture(0L);
        }
        TableStamps after = TableStamps.of(Stamps.NONE, past);
        return each(
                        map,
                        (shard, set) -> leaders.call(new CountKept(shard, set, after, through, true))
                                .thenApply(Counted::changes))
                .thenApply(LongStream::sum);
    }

    /** Counting closes every shard at the highest stamp, so a later write sorts after it whatever its clock. */
    private CompletableFuture<Point> latest() {
        return each(
                        map.now(),
                        (shard, set) ->
                                leaders.call(new Close(shard, Stamps.NONE)).thenApply(Stamped::stamp))
                .thenCompose(stamps -> at(stamps.max().orElse(Stamps.NONE)));
    }

    private CompletableFuture<Point> recent() {
        return each(
                        map.now(),
                        (shard, set) -> leaders.call(new Count(shard, set, Long.MAX_VALUE))
                                .thenApply(Counted::changes))
                .thenApply(counts -> new Point(counts.sum(), Stamps.NONE));
    }

    private CompletableFuture<Point> within(BiFunction<Point, Point, CompletableFuture<Point>> search) {
        return earliest().thenCompose(first -> latest().thenCompose(last -> search.apply(first, last)));
    }

    private Instant timeOf(long stamp) {
        return context.catalog().dates().timeOf(stamp);
    }

    private long firstStampAt(long millis) {
        return context.catalog().dates().firstStampAt(millis, context.loop().wallMicros() / 1000);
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
        return each(
                        map.at(position.stamp()),
                        (shard, set) -> position.changesIn(set, (part, stamp) -> count(new Count(shard, part, stamp))))
                .thenApply(counts -> new Point(counts.sum(), position.stamp()))
                .exceptionallyCompose(Offsets::retryIfTrimmed);
    }

    /**
     * A strict search is refused like one by the time of saving. What else was trimmed may have had any timestamp, as may a change that
     * a leap of the clocks has dated in the future.
     */
    private CompletableFuture<Point> atTimestamp(long millis, Point first, Point last, boolean isStrict) {
        Dates dates = context.catalog().dates();
        long due = dates.isToCome(millis, context.loop().wallMicros() / 1000)
                ? dates.presentStampAt(millis)
                : firstStampAt(millis);
        long firstStamp = first.stamp() >= dates.lastBoundary() ? due : firstStampAt(millis);
        return (isStrict ? from(due, first, last) : completedFuture(first))
                .thenCompose(kept -> each(map.above(first.stamp()), (shard, set) -> {
                    long after = map.before(shard).isEmpty()
                            ? first.stamp()
                            : Math.max(first.stamp(), rangeOf(shard).since());
                    long through = Math.min(last.stamp(), rangeOf(shard).until());
                    return leaders.call(new FindTimestamp(shard, set, after, through, millis, firstStamp))
                            .thenApply(Stamped::stamp);
                }))
                .thenApply(stamps -> stamps.min().orElse(Long.MAX_VALUE))
                .thenCompose(stamp ->
                        stamp <= last.stamp() ? at(stamp - 1) : completedFuture(new Point(Offset.NONE, last.stamp())));
    }

    static CompletableFuture<Stamped> search(Shard shard, FindTimestamp request) {
        if (shard.closedStamp() < request.through()) {
            throw new BraidException(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has a newer leader.", 10);
        }
        return shard.logs()
                .firstStampReaching(
                        request.partitions(), request.after(), new SearchTime(request.millis(), request.firstStamp()))
                .thenApply(stamp -> new Stamped(stamp.orElse(Long.MAX_VALUE)))
                .exceptionallyCompose(Offsets::retryIfTrimmed);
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

    private CompletableFuture<Point> atHighest(BiFunction<Integer, PartitionSet, CompletableFuture<Stamped>> ask) {
        return each(map, (shard, set) -> ask.apply(shard, set).thenApply(Stamped::stamp))
                .thenApply(this::startAmong)
                .thenCompose(this::at);
    }

    private long startAmong(LongStream trimmed) {
        return trimmed.reduce(historyAfter, Math::max);
    }

    /** Finds where ended shards have lost changes that their successors still count, as far back as the stream is kept. */
    private CompletableFuture<SortedMap<Long, Gap>> gapsByEnd(List<Recovery> recoveries) {
        Map<Long, List<ShardRange>> byEnd = new TreeMap<>();
        for (ShardRange range : recoveries.isEmpty() ? List.<ShardRange>of() : map.ranges()) {
            if (!range.isOpen() && recoveries.stream().anyMatch(each -> each.keptIn(range.shard()) < range.until())) {
                byEnd.computeIfAbsent(range.until(), end -> new ArrayList<>()).add(range);
            }
        }
        SortedMap<Long, Gap> gaps = new TreeMap<>();
        return byEnd.isEmpty()
                ? completedFuture(gaps)
                : trimmedThrough()
                        .thenCompose(start -> Futures.all(byEnd.entrySet().stream()
                                .filter(ended -> ended.getKey() >= start)
                                .map(ended -> gapAt(ended.getKey(), ended.getValue(), recoveries)
                                        .thenAccept(gap -> gap.ifPresent(found -> gaps.put(ended.getKey(), found))))
                                .toList()))
                        .thenApply(all -> gaps);
    }

    private CompletableFuture<Optional<Gap>> gapAt(long end, List<ShardRange> ended, List<Recovery> recoveries) {
        return Futures.all(ended.stream()
                        .map(range -> eraStarts.lostBy(range, feed, stream, recoveries, () -> lostBy(range)))
                        .toList())
                .thenApply(lost -> lost.stream().mapToLong(Long::longValue).sum())
                .thenCompose(lost -> lost == 0
                        ? completedFuture(Optional.empty())
                        : eraStarts
                                .get(feed, stream, end, recoveries, () -> at(end).thenApply(Point::changes))
                                .thenApply(kept -> Optional.of(new Gap(kept, kept + lost))));
    }

    private CompletableFuture<Long> lostBy(ShardRange ended) {
        Function<Owners, CompletableFuture<Long>> countBy = owners -> each(
                        only(ended.from(), ended.to(), owners),
                        (shard, set) -> count(new Count(shard, set, ended.until())))
                .thenApply(LongStream::sum);
        return countBy.apply(map.at(ended.until()))
                .thenCombine(countBy.apply(map.after(ended.shard())), (own, inherited) -> Math.max(0, inherited - own))
                .exceptionallyCompose(Offsets::retryIfTrimmed);
    }

    private static SlotShards only(long fromSlot, long toSlot, SlotShards shards) {
        return (from, to, visitor) -> shards.forEachIn(Math.max(from, fromSlot), Math.min(to, toSlot), visitor);
    }

    private CompletableFuture<Point> at(long stamp) {
        return each(map.at(stamp), (shard, set) -> count(new Count(shard, set, stamp)))
                .exceptionallyCompose(Offsets::retryIfTrimmed)
                .thenApply(counts -> new Point(counts.sum(), stamp));
    }

    /** Counts each shard's own changes up to a stamp of its own, and those of retired shards. */
    private CompletableFuture<Long> countAt(IntToLongFunction stampOfShard) {
        return each(map, (shard, set) -> {
                    ShardRange range = rangeOf(shard);
                    long stamp = Math.min(stampOfShard.applyAsLong(shard), range.until());
                    return stamp == Stamps.NONE || (stamp <= range.since() && !map.standsIn(shard, stamp))
                            ? completedFuture(0L)
                            : count(new Count(shard, set, stamp))
                                    .thenCombine(inheritedBy(range), (all, inherited) -> all - inherited);
                })
                .thenApply(LongStream::sum)
                .exceptionallyCompose(Offsets::retryIfTrimmed);
    }

    /** Asks a shard's predecessors where they ended, which takes no read of a log. */
    private CompletableFuture<Long> inheritedBy(ShardRange heir) {
        SlotShards predecessors = (from, to, visitor) -> map.before(heir.shard())
                .forEach(ended -> map.after(ended.shard())
                        .forEachIn(Math.max(from, ended.from()), Math.min(to, ended.to()), (next, first, end) -> {
                            if (next == heir.shard()) {
                                visitor.accept(ended.shard(), first, end);
                            }
                        }));
        return each(
                        predecessors,
                        (shard, set) ->
                                count(new Count(shard, set, rangeOf(shard).until())))
                .thenApply(LongStream::sum);
    }

    private ShardRange rangeOf(int shard) {
        return requireNonNull(map.range(shard));
    }

    private SortedMap<Integer, PartitionSet> partitionsIn(SlotShards shards) {
        return feed.partitionsOf(stream, feed.topicLayout(), shards);
    }

    private CompletableFuture<Long> count(Count request) {
        return leaders.call(request)
                .thenCompose(counted -> counted.stamp() == request.stamp()
                        ? completedFuture(counted.changes())
                        : leaders.call(new Close(request.shard(), request.stamp()))
                                .thenCompose(closed -> count(request)));
    }

    /** A step of a search that has just been trimmed says nothing about the offset that is looked for. */
    private static <T> CompletableFuture<T> retryIfTrimmed(Throwable failure) {
        return Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                ? Futures.refused(ErrorCode.BUSY, "History was trimmed while an offset was looked for.")
                : CompletableFuture.failedFuture(failure);
    }

    private CompletableFuture<LongStream> each(
            SlotShards shards, BiFunction<Integer, PartitionSet, CompletableFuture<Long>> ask) {
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        partitionsIn(shards).forEach((shard, set) -> answers.add(ask.apply(shard, set)));
        return Futures.all(answers).thenApply(all -> all.stream().mapToLong(Long::longValue));
    }
}
