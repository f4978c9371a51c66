package braid.group;

import braid.catalog.Keeping;
import braid.catalog.OffsetBases;
import braid.host.HeapShare;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.ShardMap;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.Lag;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.CountMatching;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.Stretch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures lag from the shards' sequence numbers. It asks no consumer, so the lag of one that has stopped keeps rising.
 * The age of the oldest unprocessed change is found by bisection, since a checkpoint may be far older than that change.
 * A meter serves one request, or one round over all groups.
 */
final class LagMeter {
    private static final long NOW = Long.MAX_VALUE;
    private static final long PRECISION = Stamps.ofMillis(500);

    private static final int TABLES_A_STEP = 32_768;

    /** So many parts of streams are counted at once, each the share of one shard between two hand-offs. */
    private static final int COUNTS_A_STEP = 512;

    /** After so long, a group's streams with over {@link #FEW_STRETCHES} are left uncounted, so that the request is answered. */
    private static final long PATIENCE_MICROS = 8_000_000;

    private static final int FEW_STRETCHES = 4;

    /** A request leaves all streams uncounted after so long, since its client would give up and ask again, for ever. */
    private static final long REQUEST_MICROS = 10_000_000;

    private static final String NO_TIME = "There was no time left to count the lag of this stream.";
    private static final Lag UNCOUNTED = new Lag(0, 0, NO_TIME);

    /** How far a group has come in one stream: to a cursor, or if it is of Kafka clients, to an offset. */
    private record Place(
            long feedIdentity, int stream, @Nullable Cursor cursor, long offset) {}

    /** The streams that are measured at once. */
    private static final class Step {
        final long deadline;
        int tables;
        int counts;

        Step(long deadline) {
            this.deadline = deadline;
        }

        boolean hasRoom() {
            return tables < TABLES_A_STEP && counts < COUNTS_A_STEP;
        }
    }

    private final NodeContext context;
    private final Function<Count, CompletableFuture<Counted>> counter;
    private final Map<Place, CompletableFuture<Long>> oldestAfter = new HashMap<>();
    private final Map<Place, CompletableFuture<Long>> oldestAfterBefore;
    private final Stretches stretches = new Stretches();
    private @Nullable CompletableFuture<Long> clocksCompared;
    private long answerDue = Long.MAX_VALUE;

    LagMeter(NodeContext context) {
        this(context, waitingOnceForEachShard(context), null);
        answerDue = context.loop().nowMicros() + REQUEST_MICROS;
    }

    LagMeter(NodeContext context, Function<Count, CompletableFuture<Counted>> counter, @Nullable LagMeter previous) {
        this.oldestAfterBefore = previous == null ? new HashMap<>() : previous.oldestAfter;
        this.context = context;
        this.counter = count -> isOverdue() ? Futures.refused(ErrorCode.BUSY, NO_TIME) : counter.apply(count);
    }

    /** A shard that has not answered is not asked again, or every step would wait for it anew. */
    private static Function<Count, CompletableFuture<Counted>> waitingOnceForEachShard(NodeContext context) {
        Map<Integer, BraidException> silent = new HashMap<>();
        return count -> silent.containsKey(count.shard())
                ? CompletableFuture.failedFuture(silent.get(count.shard()))
                : context.leaders().call(count).whenComplete((counted, error) -> {
                    if (error != null
                            && Futures.cause(error) instanceof BraidException why
                            && why.code().isRetryable()) {
                        silent.put(count.shard(), why);
                    }
                });
    }

    CompletableFuture<GroupStatus> measure(GroupStatus status) {
        if (clocksCompared == null) {
            clocksCompared = context.clock().compare();
        }
        return clocksCompared
                .thenCompose(now -> measureFrom(
                        status.streams(), new ArrayList<>(), context.loop().nowMicros() + PATIENCE_MICROS))
                .thenApply(streams -> status.with(streams));
    }

    /** Takes the streams in steps, a turn of the loop apart, since each costs time and memory for each of its tables. */
    private CompletableFuture<List<StreamStatus>> measureFrom(
            List<StreamStatus> all, List<StreamStatus> done, long deadline) {
        List<CompletableFuture<StreamStatus>> begun = new ArrayList<>();
        Step step = new Step(deadline);
        for (int next = done.size(); next < all.size() && step.hasRoom(); next++) {
            Feed feed = context.catalog().feed(all.get(next).feed());
            step.tables +=
                    feed == null ? TABLES_A_STEP / COUNTS_A_STEP : feed.tables().size();
            begun.add(inTime(all.get(next), measure(all.get(next), step)));
        }
        return Futures.all(begun).thenCompose(measured -> {
            done.addAll(measured);
            if (isOverdue()) {
                all.subList(done.size(), all.size()).forEach(stream -> done.add(stream.with(UNCOUNTED)));
            }
            if (done.size() == all.size()) {
                return CompletableFuture.completedFuture(done);
            }
            CompletableFuture<Void> nextTurn = new CompletableFuture<>();
            context.loop().schedule(0, () -> nextTurn.complete(null));
            return nextTurn.thenCompose(now -> measureFrom(all, done, deadline));
        });
    }

    /** A request does not wait past its time for the counts that are under way. */
    private CompletableFuture<StreamStatus> inTime(StreamStatus stream, CompletableFuture<StreamStatus> measured) {
        long left = answerDue - context.loop().nowMicros();
        return answerDue == Long.MAX_VALUE
                ? measured
                : Futures.within(context.loop(), Math.max(0, left), measured, stream.with(UNCOUNTED));
    }

    private CompletableFuture<StreamStatus> measure(StreamStatus stream, Step step) {
        return context.catalog()
                .requireFeed(stream.feed())
                .thenCompose(feed -> {
                    Cursor cursor = stream.cursor();
                    Place place = new Place(feed.identity(), stream.stream(), cursor, stream.offset());
                    return context.leaders()
                            .acrossMoves(map -> cursor != null
                                    ? lagAfterCursor(place, cursor, feed, map, step)
                                    : lagAfterOffset(place, stream.owedFromMillis(), feed, map, step));
                })
                .exceptionallyCompose(error -> Futures.cause(error) instanceof BraidException why
                        ? CompletableFuture.completedFuture(new Lag(0, 0, why.getMessage()))
                        : CompletableFuture.failedFuture(error))
                .thenApply(stream::with);
    }

    private CompletableFuture<Lag> lagAfterCursor(Place place, Cursor cursor, Feed feed, ShardMap map, Step step) {
        if (cursor.feedIdentity() != feed.identity()) {
            return Futures.refused(ErrorCode.NOT_FOUND, "The group's feed was dropped.");
        }
        Position done = cursor.position();
        if (feed.isTooLate(cursor.stream(), done)) {
            return CompletableFuture.failedFuture(
                    feed.behindHorizon(cursor.stream(), context.catalog().dates()));
        }
        List<CountMatching> ahead = stretches.after(cursor, feed, map);
        step.counts += ahead.size();
        boolean isShort =
                ahead.stream().map(part -> part.stretch().layout()).distinct().count() <= FEW_STRETCHES;
        return countEach(ahead, new ArrayList<>(), isShort ? Long.MAX_VALUE : step.deadline)
                .thenCompose(counts -> {
                    OptionalInt first = IntStream.range(0, counts.size())
                            .filter(i -> counts.get(i) > 0)
                            .findFirst();
                    if (first.isEmpty()) {
                        return CompletableFuture.completedFuture(Lag.NONE);
                    }
                    Stretch withOldest = ahead.get(first.getAsInt()).stretch();
                    List<CountMatching> parts = ahead.stream()
                            .filter(part -> part.stretch().layout() == withOldest.layout())
                            .toList();
                    long changes = counts.stream().mapToLong(Long::longValue).sum();
                    return oldestAfter(place, done.completeStamp(), through -> countThrough(through, parts))
                            .thenApply(oldest -> lagSince(oldest, changes));
                });
    }

    /** Adds the counts of the parts that have none yet, a step at a time. */
    private CompletableFuture<List<Long>> countEach(List<CountMatching> parts, List<Long> counts, long deadline) {
        if (counts.size() == parts.size()) {
            return CompletableFuture.completedFuture(counts);
        }
        if (context.loop().nowMicros() > deadline) {
            return Futures.refused(ErrorCode.BUSY, "The checkpoint is behind too many moves to count its lag in time.");
        }
        List<CountMatching> step = parts.subList(counts.size(), Math.min(parts.size(), counts.size() + COUNTS_A_STEP));
        return Futures.all(step.stream().map(this::countOwn).toList()).thenCompose(more -> {
            counts.addAll(more);
            return countEach(parts, counts, deadline);
        });
    }

    private CompletableFuture<Long> countThrough(long stamp, List<CountMatching> parts) {
        return sum(parts.stream()
                .filter(part -> part.after().completeStamp() < stamp)
                .map(part -> countOwn(endingBy(stamp, part)))
                .toList());
    }

    private static CountMatching endingBy(long stamp, CountMatching part) {
        Stretch whole = part.stretch();
        Stretch cut = new Stretch(whole.view(), whole.layout(), Math.min(stamp, whole.end()));
        return new CountMatching(
                part.shard(), part.partitions(), part.prefixes(), part.after(), part.earliestAt(), cut);
    }

    /** A Kafka offset has the number of changes before it, in the feed's first layout. */
    private CompletableFuture<Lag> lagAfterOffset(
            Place place, long owedFromMillis, Feed feed, ShardMap map, Step step) {
        if (place.offset < 0 && owedFromMillis == 0) {
            return Futures.refused(ErrorCode.NOT_FOUND, "The group has not committed an offset.");
        }
        step.counts += partitionsOf(place, feed, map.now()).size();
        if (place.offset < 0) {

            // A negative place is apart from every offset's.
            return countAt(Stamps.ofMillis(owedFromMillis) - 1, place, feed, map)
                    .thenCompose(before ->
                            lagAfter(before, new Place(place.feedIdentity, place.stream, null, ~before), feed, map));
        }
        OffsetBases bases = OffsetBases.of(context.catalog(), feed, place.stream);
        CompletableFuture<Long> position = bases.last() == 0
                ? CompletableFuture.completedFuture(place.offset)
                : context.peers()
                        .call(context.self(), new FindOffset(feed.id(), place.stream, Goal.RECENT, 0))
                        .thenApply(end -> Numbering.of(end).positionOf(place.offset));
        return position.thenCompose(processed -> lagAfter(processed, place, feed, map));
    }

    private static Map<Integer, PartitionSet> partitionsOf(Place place, Feed feed, SlotShards owners) {
        return feed.partitionsOfKafka(place.stream, owners);
    }

    /** Counts a Kafka partition's changes up to a stamp. */
    private CompletableFuture<Long> countAt(long stamp, Place place, Feed feed, ShardMap map) {
        List<CompletableFuture<Long>> parts = new ArrayList<>();
        partitionsOf(place, feed, map.at(stamp))
                .forEach((shard, set) -> parts.add(count(shard, set, stamp, Stamps.NONE)));
        return sum(parts);
    }

    private CompletableFuture<Lag> lagAfter(long processed, Place place, Feed feed, ShardMap map) {
        LongFunction<CompletableFuture<Long>> unprocessed =
                through -> countAt(through, place, feed, map).thenApply(changes -> changes - processed);
        return unprocessed.apply(NOW).thenCompose(changes -> {
            if (changes < 0) {
                return Futures.refused(
                        ErrorCode.CURSOR_FOREIGN, "Offset %d is beyond the end. Reset it.".formatted(place.offset));
            }
            return changes == 0
                    ? CompletableFuture.completedFuture(Lag.NONE)
                    : oldestAfter(place, Stamps.NONE, unprocessed)
                            .thenCompose(oldest -> requireKept(oldest, partitionsOf(place, feed, map), unprocessed)
                                    .exceptionallyCompose(error -> unlessCompacted(error, processed, place, feed))
                                    .thenApply(kept -> lagSince(oldest, changes)));
        });
    }

    /** In a compacted topic, a consumer goes on where the history is gone. */
    private CompletableFuture<Long> unlessCompacted(Throwable error, long processed, Place place, Feed feed) {
        return Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED) && Keeping.isCompacted(context.catalog(), feed)
                ? context.peers()
                        .call(context.self(), new FindOffset(feed.id(), place.stream, Goal.TRIMMED, 0))
                        .thenCompose(start -> start.changes() > processed
                                ? CompletableFuture.failedFuture(error)
                                : CompletableFuture.completedFuture(0L))
                : CompletableFuture.failedFuture(error);
    }

    /**
     * Refuses as the shards do if retention has removed an unprocessed change. An offset has no stamp, and the one that
     * was found for it lies a little too early. So a refusal there is confirmed at the last change that was removed.
     */
    private CompletableFuture<Long> requireKept(
            long clear, Map<Integer, PartitionSet> partitions, LongFunction<CompletableFuture<Long>> unprocessed) {
        return unprocessed.apply(clear).exceptionallyCompose(error -> {
            if (!Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)) {
                return CompletableFuture.failedFuture(error);
            }
            List<CompletableFuture<Long>> trimmed = new ArrayList<>();
            partitions.forEach((shard, set) ->
                    trimmed.add(context.leaders().call(new Earliest(shard, set)).thenApply(Stamped::stamp)));
            return Futures.all(trimmed)
                    .thenCompose(stamps -> unprocessed.apply(Collections.max(stamps)))
                    .thenCompose(lost ->
                            lost > 0 ? CompletableFuture.failedFuture(error) : CompletableFuture.completedFuture(lost));
        });
    }

    private Lag lagSince(long oldest, long changes) {
        return new Lag(
                changes,
                context.catalog().dates().ageMillis(oldest + 1, context.clock().millis()),
                "");
    }

    private boolean isOverdue() {
        return context.loop().nowMicros() >= answerDue;
    }

    private long now() {
        return Stamps.ofMillis(context.stampMillis());
    }

    /** The first change after a place stays the same, so it is sought once for as long as any group stands there. */
    private CompletableFuture<Long> oldestAfter(
            Place place, long clear, LongFunction<CompletableFuture<Long>> unprocessed) {
        CompletableFuture<Long> known = oldestAfter.getOrDefault(place, oldestAfterBefore.get(place));
        CompletableFuture<Long> oldest = known == null || known.isCompletedExceptionally()
                ? lastClearStamp(clear, clear + PRECISION, now(), unprocessed)
                : known;
        if (oldestAfter.size() < HeapShare.OLDEST_CHANGES.of(context.host()) / LostCheckpoints.ANSWER_BYTES) {
            oldestAfter.put(place, oldest);
        }
        return oldest;
    }

    /** The first probe is just above {@code clear}, which settles it for a busy stream. No shift is left in doubt. */
    private CompletableFuture<Long> lastClearStamp(
            long clear, long proposed, long above, LongFunction<CompletableFuture<Long>> unprocessed) {
        OptionalLong shift = context.catalog().dates().shifts().stream()
                .mapToLong(Dates.Shift::after)
                .filter(after -> clear < after && after < above)
                .findFirst();
        if (above - clear <= PRECISION && shift.isEmpty()) {
            return CompletableFuture.completedFuture(clear);
        }
        long probe = shift.orElse(proposed);
        return unprocessed
                .apply(probe)
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? CompletableFuture.completedFuture(0L)
                        : CompletableFuture.failedFuture(error))
                .thenCompose(changes -> {
                    long low = changes > 0 ? clear : probe;
                    long high = changes > 0 ? probe : above;
                    return lastClearStamp(low, low + (high - low) / 2, high, unprocessed);
                });
    }

    private CompletableFuture<Long> countBetween(
            int shard, PartitionSet set, Position from, long through, long earliestAt) {
        // Within a snapshot, the reader has had nothing of the partitions that it has not reached.
        CompletableFuture<Long> before = from.changesIn(
                set,
                (part, stamp) -> stamp < -earliestAt
                        ? CompletableFuture.completedFuture(0L)
                        : count(shard, part, stamp, earliestAt));
        return before.thenCompose(
                done -> count(shard, set, through, earliestAt).thenApply(all -> Math.max(0, all - done)));
    }

    /**
     * Sequence numbers also count the keys of other prefixes, and fail for a trimmed change that was not the stream's. Within a snapshot
     * they are all there is, since the history lacks its rows.
     */
    private CompletableFuture<Long> countOwn(CountMatching own) {
        boolean isInSnapshot = own.after().completeStamp() < -own.earliestAt();
        CompletableFuture<Long> all = countBetween(
                own.shard(), own.partitions(), own.after(), own.stretch().end(), own.earliestAt());
        return all.handle((changes, error) -> error == null
                        ? changes > 0 && !own.prefixes().isEmpty() && !isInSnapshot
                        : Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED))
                .thenCompose(
                        mayBeOthers -> mayBeOthers ? context.leaders().call(own).thenApply(Counted::changes) : all)
                // The metrics know an expiry by the first refusal.
                .exceptionallyCompose(
                        error -> all.isCompletedExceptionally() && Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                ? all
                                : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<Long> count(int shard, PartitionSet set, long stamp, long earliestAt) {
        return set.isEmpty()
                ? CompletableFuture.completedFuture(0L)
                : counter.apply(new Count(shard, set, stamp).forReaderFrom(earliestAt))
                        .thenApply(Counted::changes);
    }

    private static CompletableFuture<Long> sum(List<CompletableFuture<Long>> parts) {
        return Futures.all(parts)
                .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum());
    }
}
