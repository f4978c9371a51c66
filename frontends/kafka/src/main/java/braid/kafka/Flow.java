package braid.kafka;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A run of a partition's changes, encoded, with the reader that extends it. Live and historical reading differ only in
 * where their flow is.
 *
 * <p>It moves at the pace of the fastest consumer within it. In a crowded cache it also waits for the slowest, which
 * would otherwise need a flow of its own, but only so long that it still gains on the present. A live flow
 * therefore waits for nobody.
 */
final class Flow {
    /** How long a batch stays that no known consumer needs. */
    private static final long KEEP_MICROS = 1_000_000;

    /** How long live pages may gather, to become one batch, while no consumer is in a hurry. */
    private static final long DEFER_MICROS = 50_000;

    private static final long LIVE_MILLIS = 1_000;
    private static final int CHUNK_BYTES = 128 << 10;
    private static final long MAX_HOLD_MICROS = 1_500_000;
    private static final long READ_AHEAD_BYTES = 2 << 20;

    final Partition partition;

    private final Cache cache;

    /** The position of the consumer for which it was opened. */
    private final long openedFor;

    /** By their ends. */
    private final TreeMap<Long, Chunk> chunks = new TreeMap<>();

    private long start;
    private long end;

    /** The position of the reader, which at first may be below {@link #start}. */
    private long next;

    /** The highest position that a consumer has asked for. */
    private long wanted;

    private long encodedBytes;
    private long usedAt;
    private long servingSince = Long.MAX_VALUE;
    private long completeMillis;
    private @Nullable Reader reader;
    private @Nullable BraidException failure;
    private Loop.@Nullable Timer deferred;
    private boolean paused;
    private boolean closed;

    Flow(Cache cache, Partition partition, long start, long openedFor) {
        this.cache = cache;
        this.partition = partition;
        this.start = start;
        this.end = start;
        this.openedFor = openedFor;
        this.wanted = openedFor;
        this.usedAt = cache.loop.nowMicros();
    }

    void open() {
        Futures.whenDone(cache.loop, cache.find(partition, Goal.OFFSET, start), this::openReader, this::fail);
    }

    long end() {
        return end;
    }

    long usedAt() {
        return usedAt;
    }

    /** Returns when it first served the consumer for which it was opened, or one further on. */
    long servingSince() {
        return servingSince;
    }

    /** Returns the time up to which the flow is complete. */
    long completeMillis() {
        return completeMillis;
    }

    long consumers() {
        return partition.consumersBetween(start, Math.max(end, wanted));
    }

    boolean hasFailed() {
        return failure != null;
    }

    /** A failure says nothing about positions beyond the end: they may be kept though the end has expired. */
    boolean covers(long position, int reach) {
        return position >= start && position <= (failure == null ? Math.max(wanted, end + reach) : end);
    }

    /** Adds the chunks from the one that follows a position, or throws if the flow has failed there. */
    void read(long position, Chunks into, int maxBytes, boolean firstAnyway) {
        if (failure != null && position >= end) {
            throw failure;
        }
        usedAt = cache.loop.nowMicros();
        boolean stopped = paused || failure != null;
        if (position > wanted) {
            wanted = position;
            resumeSoon();
        }
        if (position >= end) {
            return;
        }
        if (end > openedFor) {
            servingSince = Math.min(servingSince, usedAt);
        }
        for (Chunk chunk : chunks.tailMap(position, false).values()) {
            if (!into.offer(chunk, maxBytes, firstAnyway)) {
                return;
            }
        }
        if (stopped) {
            into.cutShort();
        }
    }

    /** Not at once, since that would drop chunks which a fetch has borrowed. */
    void resumeSoon() {
        if (paused) {
            paused = false;
            cache.loop.execute(this::pull);
        }
    }

    /** Encodes the pages that have gathered. It may drop chunks, so no fetch may have borrowed any. */
    void pullDeferred() {
        if (deferred != null) {
            deferred.cancel();
            deferred = null;
            pull();
        }
    }

    /** Drops the chunks that are unneeded or over budget. Returns whether it kept too many, for a slow consumer. */
    boolean trim() {
        long budget = cache.budgetOf(partition, this);
        long now = cache.loop.nowMicros();
        while (!chunks.isEmpty() && chunks.firstKey() <= wanted) {
            Chunk oldest = chunks.firstEntry().getValue();
            boolean fits = encodedBytes - oldest.bytesBefore() <= budget;
            long age = now - oldest.encodedAtMicros();
            if (fits && (age < KEEP_MICROS || isNeeded(oldest))) {
                return false;
            }
            if (!fits && age < holdMicros(oldest) && isNeeded(oldest)) {
                return true;
            }
            chunks.pollFirstEntry();
            start = oldest.end();
            oldest.bytes().release();
        }
        return false;
    }

    void close() {
        closed = true;
        if (reader != null) {
            reader.close();
        }
        chunks.values().forEach(chunk -> chunk.bytes().release());
        chunks.clear();
    }

    private boolean isNeeded(Chunk oldest) {
        return partition.rearFrom(start) < oldest.end();
    }

    /** Less than the time in which the flow's changes were written. */
    private long holdMicros(Chunk oldest) {
        long spanMicros = (completeMillis - oldest.savedMillis()) * 1000;
        return cache.isCrowded() ? Math.min(MAX_HOLD_MICROS, spanMicros / 4 * 3) : 0;
    }

    private void openReader(Offset from) {
        next = from.changes();
        Futures.whenDone(
                cache.loop,
                cache.openReader(partition.feed, partition.stream, from.stamp()),
                opened -> {
                    reader = opened;
                    if (closed) {
                        opened.close();
                    } else {
                        opened.onReady(this::onPages);
                    }
                },
                this::fail);
    }

    private void onPages() {
        if (partition.isInAHurry() || completeMillis < cache.loop.wallMicros() / 1000 - LIVE_MILLIS) {
            pull();
        } else if (deferred == null) {
            deferred = cache.loop.schedule(DEFER_MICROS, this::pullDeferred);
        }
    }

    private void pull() {
        if (reader == null || closed || failure != null) {
            return;
        }
        long bytesBefore = encodedBytes;
        try {
            for (Batch batch = poll(reader); batch != null; batch = poll(reader)) {
                encode(batch);
            }
        } catch (BraidException refusal) {
            fail(refusal);
        }
        endChunk();
        if (encodedBytes > bytesBefore) {
            partition.onExtended(end, encodedBytes - bytesBefore);
        }
        if (paused) {
            partition.wake();
        }
    }

    /** A pause is looked at again with each answer to any of the partition's consumers, and each sweep. */
    private @Nullable Batch poll(Reader from) {
        Map.Entry<Long, Chunk> untaken = chunks.higherEntry(wanted);
        long ahead = untaken == null ? 0 : encodedBytes - untaken.getValue().bytesBefore();
        paused = trim() || (ahead > 0 && ahead >= Math.min(READ_AHEAD_BYTES, cache.budgetOf(partition, this) / 2));
        return paused ? null : from.poll();
    }

    private void encode(Batch batch) {
        partition.requireRecoveries(batch.cursor().recoveries());
        completeMillis = Stamps.toMillis(batch.completeStamp());
        for (Scan scan = batch.scan(); scan.next(); next++) {
            if (cache.encoder.size() >= CHUNK_BYTES || partition.numbering.beginsEra(next)) {
                endChunk();
            }
            if (next == end) {
                cache.encoder.begin(partition.numbering.offsetAfter(end));
            }
            if (next >= end) {
                cache.encoder.add(scan);
            }
        }
    }

    private void endChunk() {
        if (next > end) {
            Chunk chunk = new Chunk(next, encodedBytes, cache.encoder.finish(), completeMillis, cache.loop.nowMicros());
            chunks.put(next, chunk);
            encodedBytes += chunk.size();
            end = next;
        }
    }

    /** That the reader's own position is unsafe says nothing of a consumer's, which a new claim will check. */
    private void fail(BraidException why) {
        failure = why.code() == ErrorCode.CURSOR_UNSAFE
                ? new BraidException(ErrorCode.UNAVAILABLE, why.getMessage())
                : why;
        partition.wake();
    }
}
