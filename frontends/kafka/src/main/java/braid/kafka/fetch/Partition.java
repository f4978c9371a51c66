package braid.kafka.fetch;

import braid.kafka.connection.KafkaConnection;
import braid.kafka.fetch.Claims.Claim;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KafkaFormat;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a topic, as far as this node has it: its batches, the fillers of the gaps between them, its end, and
 * where its consumers are. All but {@link #has} count in positions; see {@link Numbering}.
 */
final class Partition {
    static final long IDLE_MICROS = 5_000_000;

    private static final long FRESH_END_MICROS = 1_000_000;

    final Feed feed;
    final int stream;
    final Numbering numbering;
    final BatchCache cache;
    final EndChecks endChecks = new EndChecks(this);
    final LogStart logStart;

    /** By their ends. They never overlap. */
    private final TreeMap<Long, Chunk> chunks = new TreeMap<>();

    private final List<CacheFiller> fillers = new ArrayList<>();
    private final Set<Fetch> waiting = new LinkedHashSet<>();
    private final Map<KafkaConnection, FetchPosition> places = new LinkedHashMap<>();
    private final Set<AskedPartition> quiet = new LinkedHashSet<>();
    private @Nullable Offset foundEnd;
    private long foundAt;
    private long end;
    private long erasures;
    private long readThrough = Stamps.NONE;
    private @Nullable CompletableFuture<Void> nextRecords;

    Partition(BatchCache cache, Claim claim) {
        this.cache = cache;
        this.feed = claim.feed();
        this.stream = claim.stream();
        this.numbering = claim.numbering();
        this.logStart = new LogStart(this, claim.end() == 0);
        this.erasures = cache.broker.context.erasuresOf(feed);
    }

    /** Returns the highest end that this node has heard of. Everything below it is committed. */
    long end() {
        return end;
    }

    /** Returns whether an offset is known to exist, or throws if it is unsafe. */
    boolean has(long offset) {
        return numbering.positionOf(offset) <= end;
    }

    KafkaFormat format() {
        return cache.broker.context.formatOf(feed);
    }

    boolean isCompacted() {
        return cache.broker.context.isCompacted(feed) && numbering.gaps().isEmpty();
    }

    boolean isNearItsEnd(long position) {
        return end - position <= CacheFiller.NEAR_CHANGES;
    }

    void onEnd(long position) {
        if (position > end) {
            end = position;
            wakeQuiet();
        }
    }

    /** Keeps the shards' answer to a claim, from which a filler at the end can start without asking again. */
    void onEndFound(Offset found) {
        foundEnd = found;
        foundAt = cache.loop.nowMicros();
    }

    /** Returns that answer if it is of this position, and has only just come. */
    @Nullable
    Offset freshEndAt(long position) {
        boolean isFresh = cache.loop.nowMicros() - foundAt < FRESH_END_MICROS;
        return isFresh && foundEnd != null && foundEnd.changes() == position && position == end ? foundEnd : null;
    }

    /** Hears from a filler that the end lies beyond every change up to a stamp. */
    void onRead(long stamp) {
        if (stamp > readThrough) {
            readThrough = stamp;
            endChecks.onRead();
        }
    }

    boolean hasReadThrough(long stamp) {
        return readThrough >= stamp;
    }

    /** Returns whether a filler is about to receive the latest changes. */
    boolean isFollowed() {
        return fillers.stream().anyMatch(CacheFiller::isFollowing);
    }

    /** The refusal makes each consumer claim anew, and so have its offset checked. */
    void requireRecoveries(int recoveries) {
        if (recoveries != numbering.recoveries()) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "A shard was recovered by force.");
        }
    }

    CompletableFuture<Offset> find(Goal goal, long given) {
        return cache.broker.own.offset(feed, stream, goal, given).thenApply(found -> {
            requireRecoveries(found.recoveries());
            if (!found.gaps().equals(numbering.gaps())) {
                throw new BraidException(ErrorCode.UNAVAILABLE, "The gaps among the offsets have changed.");
            }
            return found;
        });
    }

    FetchPosition onAsked(Fetch fetch, KafkaConnection consumer, AskedPartition asked, long position) {
        waiting.add(fetch);
        FetchPosition place = asked.takePassedOver();
        if (place != null && place.isIn(this)) {
            places.put(consumer, place);
            place.onTakenUp(position, consumer.fetchSession, asked.isVouchedFor());
        } else {
            place = places.computeIfAbsent(consumer, absent -> new FetchPosition(this));
            place.onAsked(position);
        }
        return place;
    }

    void onAnswered(Fetch fetch, KafkaConnection consumer, FetchPosition place) {
        waiting.remove(fetch);
        places.put(consumer, place);
    }

    /** Returns whether a consumer at a position has everything, and the next record will reach this node unasked. */
    boolean isLiveAt(long position) {
        return position == end && logStart.isAtRest() && fillers.stream().anyMatch(filler -> filler.isLiveAt(position));
    }

    void addQuiet(AskedPartition asked) {
        quiet.add(asked);
    }

    void removeQuiet(AskedPartition asked) {
        quiet.remove(asked);
    }

    void wakeQuiet() {
        if (!quiet.isEmpty()) {
            List.copyOf(quiet).forEach(AskedPartition::wake);
        }
    }

    boolean waitsForATurn() {
        return fillers.stream().anyMatch(cache.readAheads::isWaiting);
    }

    /** Completes when a filler next receives records. */
    CompletableFuture<Void> nextRecords() {
        if (nextRecords == null || nextRecords.isDone()) {
            nextRecords = new CompletableFuture<>();
        }
        return nextRecords;
    }

    /** Returns about the first stamp of the batch that a consumer at this position gets next, if that is at hand. */
    long stampNear(long position) {
        Chunk next = chunkAfter(position);
        return next != null && next.start() <= position
                ? next.firstStamp()
                : fillers.stream()
                        .filter(filler -> filler.isComingTo(position))
                        .mapToLong(CacheFiller::stamp)
                        .min()
                        .orElse(Long.MAX_VALUE);
    }

    void onMore(long bytes) {
        if (nextRecords != null) {
            nextRecords.complete(null);
        }
        waiting.forEach(fetch -> fetch.onMore(bytes));
    }

    void wake() {
        waiting.forEach(cache::wakeSoon);
    }

    /**
     * Adds what is at hand from a position that exists, and sees to it that more comes. Changes that have no batch yet
     * are only counted, unless {@code encodes}: the longer they gather, the fewer batches every consumer must handle.
     */
    void read(long from, Chunks into, boolean encodes) {
        for (long position = from; ; ) {
            Chunk next = chunkAfter(position);
            if (next == null || position < next.start()) {
                CacheFiller filler = fillerFor(position);
                if (filler == null || !filler.fill(position, into, encodes)) {
                    return;
                }
            } else if (into.offer(next, cache)) {
                position = next.end();
            } else {
                return;
            }
        }
    }

    /** Returns the first batch that ends after a position. */
    @Nullable
    Chunk chunkAfter(long position) {
        Map.Entry<Long, Chunk> next = chunks.higherEntry(position);
        return next == null ? null : next.getValue();
    }

    void add(Chunk chunk) {
        chunks.put(chunk.end(), chunk);
        onEnd(chunk.end());
        cache.onEncoded(chunk);
    }

    void drop(Chunk chunk) {
        chunks.remove(chunk.end());
        cache.release(chunk);
    }

    void forget(CacheFiller filler) {
        fillers.remove(filler);
        wakeQuiet();
        nextRecords = fillers.isEmpty() ? null : nextRecords;
        cache.forget(fillers.size() == 1 ? fillers.get(0) : filler);
        cache.forget(filler);
    }

    void rank(List<BatchCache.Ranked> into) {
        if (chunks.isEmpty()) {
            return;
        }
        long[] consumers = places.values().stream()
                .mapToLong(FetchPosition::position)
                .sorted()
                .toArray();
        int behind = 0;
        for (Chunk chunk : chunks.values()) {
            while (behind < consumers.length && consumers[behind] < chunk.end()) {
                behind++;
            }
            double changes = behind == 0 ? Double.POSITIVE_INFINITY : chunk.start() - consumers[behind - 1];
            into.add(new BatchCache.Ranked(
                    this, chunk, changes * Math.max(1, chunk.size()) / (chunk.end() - chunk.start())));
        }
    }

    /** Gives up its batches if a key of the feed has been erased since they were read. */
    void dropErased() {
        long known = erasures;
        erasures = cache.broker.context.erasuresOf(feed);
        if (erasures != known) {
            List.copyOf(chunks.values()).forEach(this::drop);
            List.copyOf(fillers).forEach(CacheFiller::close);
        }
    }

    /** Returns whether anything is left. */
    boolean sweep() {
        dropErased();
        if (!quiet.isEmpty()) {
            sweepQuiet();
        }
        long usedSince = cache.loop.nowMicros() - IDLE_MICROS;
        places.entrySet()
                .removeIf(each -> !each.getKey().isOpen() || each.getValue().usedAt() < usedSince);
        fillers.stream()
                .filter(filler -> filler.isUnused() || filler.mayGoStale() || filler.holdsUpOthers())
                .toList()
                .forEach(CacheFiller::close);
        wake();
        return !fillers.isEmpty() || !waiting.isEmpty() || !chunks.isEmpty();
    }

    private void sweepQuiet() {
        long start = logStart.offset();
        if (!logStart.isAtRest() || !quiet.stream().allMatch(asked -> asked.mayStayQuiet(start))) {
            wakeQuiet();
            return;
        }
        for (CacheFiller filler : fillers) {
            if (filler.isLiveAt(end)) {
                filler.keep();
            }
        }
    }

    private @Nullable CacheFiller fillerFor(long position) {
        CacheFiller best = null;
        for (CacheFiller filler : fillers) {
            if (filler.isComingTo(position) && (best == null || filler.position() > best.position())) {
                best = filler;
            }
        }
        if (best != null) {
            return best;
        }
        CacheFiller fresh = new CacheFiller(this, position);
        if (fillers.isEmpty() || cache.admit(fresh) || isNearItsEnd(position)) {
            fillers.add(fresh);
            fresh.open();
        }
        return null;
    }
}
