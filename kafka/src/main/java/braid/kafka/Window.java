package braid.kafka;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Stamps;
import braid.protocol.KafkaProtocol.Offset;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A run of a partition's offsets, encoded, with the reader that extends it. It moves at the pace of the fastest consumer
 * within it. Live and historical reading differ only in where their window is.
 */
final class Window {
    /** A consumer that is no further ahead than this waits for the window, rather than opening another. */
    private static final int REACH_CHANGES = 2000;

    /** How long a batch is kept after the last consumer took it. One that lags keeps all later ones too. */
    private static final long KEEP_MICROS = 5_000_000;

    private static final long READ_AHEAD_BYTES = 2 << 20;

    private final Cache cache;
    private final Partition partition;

    /** By their ends. */
    private final TreeMap<Long, Chunk> chunks = new TreeMap<>();

    private long start;
    private long end;

    /** The offset of the reader's next change, which at first may be below {@link #start}. */
    private long next;

    /** The highest offset that a consumer has asked for. */
    private long wanted;

    private long encodedBytes;
    private long usedAt;
    private long servingSince = Long.MAX_VALUE;
    private long completeMillis;
    private @Nullable Reader reader;
    private @Nullable BraidException failure;
    private boolean paused;
    private boolean closed;

    Window(Cache cache, Partition partition, long offset) {
        this.cache = cache;
        this.partition = partition;
        this.start = offset;
        this.end = offset;
        this.wanted = offset;
        this.usedAt = cache.loop.nowMicros();
    }

    void open() {
        Futures.whenDone(cache.loop, cache.seek(partition, start), this::openReader, this::fail);
    }

    long end() {
        return end;
    }

    long usedAt() {
        return usedAt;
    }

    /** Returns when a consumer first got something, which may be long after the search for the start began. */
    long servingSince() {
        return servingSince;
    }

    /** Returns the time up to which the window is complete. */
    long completeMillis() {
        return completeMillis;
    }

    boolean hasFailed() {
        return failure != null;
    }

    /** A failure says nothing about offsets beyond the end: they may be kept though the end has expired. */
    boolean covers(long offset) {
        return offset >= start && offset <= end + (failure == null ? REACH_CHANGES : 0);
    }

    /** Adds the chunks from the one that holds an offset, or throws if the window has failed there. */
    void read(long offset, Chunks into, int maxBytes, boolean firstAnyway) {
        if (failure != null && offset >= end) {
            throw failure;
        }
        usedAt = cache.loop.nowMicros();
        if (offset > wanted) {
            wanted = offset;
            if (paused) {
                paused = false;
                cache.loop.execute(this::pull); // Not now: it would drop chunks that this fetch has borrowed.
            }
        }
        for (Chunk chunk : chunks.tailMap(offset, false).values()) {
            if (!into.offer(chunk, maxBytes, firstAnyway)) {
                return;
            }
            chunk.usedAt = usedAt;
            servingSince = Math.min(servingSince, usedAt);
        }
        if (offset < end && (paused || failure != null)) {
            into.cutShort();
        }
    }

    /** Drops the chunks that are unused or over budget, except those that the fastest consumer has yet to take. */
    void trim() {
        long budget = cache.budgetOf(partition, this);
        long usedSince = cache.loop.nowMicros() - KEEP_MICROS;
        while (!chunks.isEmpty() && chunks.firstKey() <= wanted) {
            Chunk oldest = chunks.firstEntry().getValue();
            if (encodedBytes - oldest.bytesBefore <= budget && oldest.usedAt >= usedSince) {
                return;
            }
            chunks.pollFirstEntry();
            start = oldest.end;
            oldest.bytes.release();
        }
    }

    void close() {
        closed = true;
        if (reader != null) {
            reader.close();
        }
        chunks.values().forEach(chunk -> chunk.bytes.release());
        chunks.clear();
    }

    private void openReader(Offset from) {
        next = from.offset();
        Futures.whenDone(
                cache.loop,
                cache.openReader(partition, from.stamp()),
                opened -> {
                    reader = opened;
                    if (closed) {
                        opened.close();
                    } else {
                        opened.onReady(this::pull);
                    }
                },
                this::fail);
    }

    private void pull() {
        if (reader == null || closed || failure != null) {
            return;
        }
        long endBefore = end;
        try {
            for (Batch batch = poll(reader); batch != null; batch = poll(reader)) {
                encode(batch);
                trim();
            }
        } catch (BraidException refusal) {
            fail(refusal);
        }
        if (end > endBefore || paused) {
            partition.onExtended(end);
        }
    }

    private @Nullable Batch poll(Reader from) {
        Map.Entry<Long, Chunk> untaken = chunks.higherEntry(wanted);
        long ahead = untaken == null ? 0 : encodedBytes - untaken.getValue().bytesBefore;
        paused = ahead >= Math.min(READ_AHEAD_BYTES, cache.budgetOf(partition, this) / 2);
        return paused ? null : from.poll();
    }

    private void encode(Batch batch) {
        completeMillis = Stamps.toMillis(batch.completeStamp());
        for (Scan scan = batch.scan(); scan.next(); next++) {
            if (next == end) {
                cache.encoder.begin(end);
            }
            if (next >= end) {
                cache.encoder.add(scan);
            }
        }
        if (next > end) {
            Chunk chunk = new Chunk(next, encodedBytes, cache.encoder.finish(), cache.loop.nowMicros());
            chunks.put(chunk.end, chunk);
            encodedBytes += chunk.size();
            end = next;
        }
    }

    private void fail(BraidException why) {
        failure = why;
        partition.wake();
    }
}
