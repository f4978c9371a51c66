package braid.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.Loop;
import braid.host.real.OutsizeRoom;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Piece;
import braid.model.Stamps;
import braid.protocol.CompactedProtocol.CompactedPage;
import braid.protocol.CompactedProtocol.ReadCompacted;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to a partition's stream. It encodes pages only when a fetch wants them, and only the changes that
 * have no batch in the cache. Live and historical reading differ only in where their filler is. Where the history of a
 * compacted topic is gone, it reads the latest values instead, and ends where the history begins.
 */
final class CacheFiller {
    /** About the most that one holds, in its reader and its queue, unless it has a turn for outsize pages. */
    static final long BYTES = 1 << 20;

    /** How much may gather, once encoded: what a consumer takes of a partition by default. */
    private static final int QUEUE_BYTES = 1 << 20;

    static final int CHUNK_BYTES = 128 << 10;

    /** About what a record's framing and Braid's headers add to a change. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    /** A consumer that is no further ahead of a filler than this waits for it, rather than opening another. */
    static final int NEAR_CHANGES = 2_000;

    /** A consumer that has read all older changes is most likely live. */
    private static final long RECENT_MILLIS = 3_000;

    /** A filler that has no more than this left to give need not keep its place until a fetch has taken it. */
    private static final int REMNANT_BYTES = 16 << 10;

    private static final long TURN_MICROS = 2_000_000;

    final Partition partition;

    private final Loop loop;
    private final Encoder encoder;
    private final ReadAheads readAheads;
    private final ArrayDeque<Batch> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long openedFor;

    /** Its claim on the node's room for outsize pages, from when it meets one until it has encoded something. */
    private OutsizeRoom.@Nullable Turn turn;

    private long turnCameAt;
    private boolean awaitsTurn;

    /** The position before the queue's first change. At first it may be below {@link #openedFor}. */
    private long position;

    /** The position after the queue's last change. */
    private long queuedEnd;

    private long startStamp;
    private long usedAt;
    private long servingSince = Long.MAX_VALUE;
    private @Nullable Reader reader;
    private @Nullable BraidException failure;
    private boolean closed;
    private boolean readsValues;
    private @Nullable CompactedPage values;

    CacheFiller(Partition partition, long position) {
        this.partition = partition;
        this.loop = partition.cache.loop;
        this.encoder = partition.cache.encoder;
        this.readAheads = partition.cache.readAheads;
        this.openedFor = position;
        this.position = position;
        this.usedAt = loop.nowMicros();
    }

    void open() {
        Offset end = partition.freshEndAt(openedFor);
        if (end != null) {
            startAt(end);
            read();
            return;
        }
        Futures.whenDone(
                loop,
                partition.find(Goal.OFFSET, openedFor).thenCompose(start -> {
                    startAt(start);
                    // Its age only decides its turn, and takes two more questions to its shards.
                    return needsAPlace() && readAheads.reserveFree(this) ? completedFuture(true) : startsRecently();
                }),
                this::begin,
                refusal -> onNoStart(refusal, () -> begin(false)));
    }

    private void onNoStart(BraidException refusal, Runnable goOn) {
        readsValues = isCompactedAway(refusal);
        if (readsValues) {
            goOn.run();
        } else {
            fail(refusal);
        }
    }

    private void startAt(Offset start) {
        position = start.changes();
        queuedEnd = position;
        startStamp = start.stamp();
    }

    private void begin(boolean recently) {
        if (closed) {
            return;
        }
        if (needsAPlace() && !readAheads.hasPlaced(this)) {
            readAheads.await(this, recently);
        } else {
            read();
        }
    }

    private boolean needsAPlace() {
        return !closed && openedFor < partition.end() && !partition.cache.isFurther(this);
    }

    /**
     * Finds out whether all that is unread was saved in the last moments. It asks for the end anew, since the one that is
     * known may be from before its consumer rested.
     */
    private CompletableFuture<Boolean> startsRecently() {
        if (!partition.isNearItsEnd(openedFor)) {
            return completedFuture(false);
        }
        return partition.find(Goal.LATEST, 0).thenCompose(end -> {
            partition.onEnd(end.changes());
            return openedFor >= end.changes()
                    ? completedFuture(true)
                    : partition
                            .find(Goal.STAMP_TIME, Stamps.toMillis(end.stamp()) - RECENT_MILLIS)
                            .handle((recent, refusal) ->
                                    recent != null && recent.changes() != Offset.NONE && openedFor >= recent.changes());
        });
    }

    void read() {
        if (readsValues) {
            readValues();
            return;
        }
        Futures.whenDone(
                loop,
                partition.cache.broker.own.read(partition.feed, partition.stream, startStamp),
                opened -> {
                    reader = opened;
                    if (closed) {
                        opened.close();
                    } else {
                        opened.onReady(this::receive);
                    }
                },
                this::fail);
    }

    private void readValues() {
        Futures.whenDone(
                loop,
                partition
                        .cache
                        .broker
                        .own
                        .client
                        .call(new ReadCompacted(partition.feed.id(), partition.stream, position))
                        .thenAccept(page -> {
                            partition.requireRecoveries(page.recoveries());
                            long bytes = page.pieces().stream()
                                    .mapToLong(Piece::rawBytes)
                                    .sum();
                            values = closed || (bytes > Limits.OUTSIZE_BYTES && !hasTurnFor(bytes)) ? null : page;
                            partition.onEnd(page.reached());
                        }),
                read -> partition.onMore(Integer.MAX_VALUE),
                this::fail);
    }

    /** Returns the first position that it can still encode. */
    long position() {
        return Math.max(position, openedFor);
    }

    /** Returns the stamp from which its queue goes on, or the highest if that is empty. */
    long stamp() {
        return queue.isEmpty() ? Long.MAX_VALUE : queue.element().after().stamp();
    }

    /** A failure says nothing about later positions: they may be kept though this one has expired. */
    boolean isComingTo(long wanted) {
        return wanted >= position() && wanted <= position() + (failure == null ? NEAR_CHANGES : 0);
    }

    /** Returns whether it has handed on all changes up to a position, and waits for the next. */
    boolean isLiveAt(long end) {
        return reader != null && failure == null && position == end && queue.isEmpty();
    }

    boolean isFollowing() {
        return reader != null && hasRoom() && partition.isNearItsEnd(queuedEnd);
    }

    void keep() {
        usedAt = loop.nowMicros();
    }

    boolean isUnused() {
        return usedAt < loop.nowMicros() - Partition.IDLE_MICROS;
    }

    /** Returns whether its stream cannot be read now. */
    boolean isObstructed() {
        return failure != null || (reader != null && reader.obstacle() != null);
    }

    /** Returns whether it must read anew, so that what it holds of a compacted topic stays as fresh as the cache's batches. */
    boolean mayGoStale() {
        return queuedBytes >= QUEUE_BYTES && hasHadItsTurn() && partition.isCompacted();
    }

    /** Returns whether it has got nowhere with the room for outsize pages, for which others are waiting. */
    boolean holdsUpOthers() {
        return turn != null
                && !awaitsTurn
                && turnCameAt < loop.nowMicros() - OutsizeRoom.STALL_MICROS
                && turn.holdsUpOthers();
    }

    boolean hasHadItsTurn() {
        return servingSince < loop.nowMicros() - TURN_MICROS;
    }

    /** Works toward a batch for a position that has none. Returns whether it got further, or throws if it never will. */
    boolean fill(long wanted, Chunks into, boolean encodes) {
        if (failure != null && !readsValues && isCompactedAway(failure)) {
            close(); // A trim has overtaken it, and the next goes on in the values.
            return true;
        }
        if (failure != null && queue.isEmpty()) {
            usedAt = Long.MIN_VALUE; // Those who wait now are told, and the next sweep lets others try anew.
            into.failWith(failure);
            return false;
        }
        usedAt = loop.nowMicros();
        CompactedPage page = values;
        if (page != null) {
            encodeValues(page);
            return true;
        }
        if (queue.isEmpty() || (!encodes && position == wanted)) {
            into.expect(queuedBytes, queuedBytes >= QUEUE_BYTES || failure != null);
            return false;
        }
        if (turn != null && position == wanted && isOutsizeNext() && !into.hasRoomFor(queuedBytes)) {
            into.expect(queuedBytes, true); // The cache might have to drop it before the next fetch.
            return false;
        }
        encode();
        if (turn != null
                && position > openedFor
                && queue.stream().noneMatch(batch -> batch.page().isOutsize())) {
            endTurn();
        }
        servingSince = position > openedFor ? Math.min(servingSince, usedAt) : servingSince;
        receive();
        return true;
    }

    void close() {
        closed = true;
        endTurn();
        readAheads.forget(this);
        partition.forget(this);
        if (reader != null) {
            reader.close();
        }
    }

    private boolean isOutsizeNext() {
        return queue.element().page().isOutsize();
    }

    /** Without a turn, it gives up all that it has read, and reads that anew once its turn has come. */
    private boolean hasTurnFor(long rawBytes) {
        if (turn != null) {
            return true;
        }
        turn = partition.cache.broker.budget.outsize().ask(rawBytes, loop, this::onTurn);
        turnCameAt = loop.nowMicros();
        awaitsTurn = !turn.hasCome();
        if (awaitsTurn) {
            openedFor = position();
            position = openedFor;
            queue.clear();
            queuedBytes = 0;
            readAheads.onQueue(this, 0, false);
            if (reader != null) {
                reader.close();
                reader = null;
            }
        }
        return !awaitsTurn;
    }

    /** It waits for no place, since those who have one may be waiting for its room. */
    private void onTurn() {
        if (!awaitsTurn) {
            return;
        }
        awaitsTurn = false;
        turnCameAt = loop.nowMicros();
        if (readsValues) {
            read();
        } else {
            Futures.whenDone(
                    loop,
                    partition.find(Goal.OFFSET, openedFor).thenAccept(this::startAt),
                    found -> read(),
                    refusal -> onNoStart(refusal, this::read));
        }
    }

    private void endTurn() {
        if (turn != null) {
            turn.close();
            turn = null;
        }
    }

    private void receive() {
        long before = queuedBytes;
        try {
            for (Batch batch; reader != null && hasRoom() && (batch = reader.poll()) != null; ) {
                partition.requireRecoveries(batch.cursor().recoveries());
                if (batch.page().isOutsize() && !hasTurnFor(batch.page().rawBytes())) {
                    return;
                }
                if (!batch.isEmpty()) {
                    queue.add(batch);
                    queuedBytes += sizeOf(batch);
                    queuedEnd += changesIn(batch);
                }
                partition.onEnd(queuedEnd);
                partition.onRead(batch.completeStamp());
            }
        } catch (BraidException refusal) {
            fail(refusal);
        }
        long unread = queuedBytes < QUEUE_BYTES || reader == null || closed ? 0 : reader.bufferedBytes();
        if (unread > Limits.OUTSIZE_BYTES && failure == null && !hasTurnFor(unread)) {
            return;
        }
        if (!closed) {
            boolean caughtUp = queuedBytes <= REMNANT_BYTES && queuedEnd >= partition.end();
            if (caughtUp) {
                partition.cache.forget(this); // It is live now, and takes no more turns.
            }
            readAheads.onQueue(this, turn != null || partition.cache.isFurther(this) ? 0 : queuedBytes, caughtUp);
        }
        if (queuedBytes > before) {
            partition.onMore(hasRoom() && position >= openedFor ? queuedBytes - before : Integer.MAX_VALUE);
        }
    }

    /** A reader's first page may begin with changes from before its start. */
    private long changesIn(Batch batch) {
        if (!batch.page().from().isBefore(batch.after())) {
            return batch.page().changes();
        }
        long changes = 0;
        for (Scan scan = batch.scan(partition.cache.pages, batch.after()); scan.next(); ) {
            changes++;
        }
        return changes;
    }

    private boolean hasRoom() {
        return queuedBytes < QUEUE_BYTES && failure == null && !closed;
    }

    private static long sizeOf(Batch batch) {
        return batch.page().rawBytes()
                + (long) RECORD_OVERHEAD_BYTES * batch.page().changes();
    }

    /** Takes about one batch's worth of pages from the queue. */
    private void encode() {
        encoder.use(partition.format());
        Chunk cached = partition.chunkAfter(position);
        long firstStamp = Stamps.NONE;
        for (long bytes = 0; bytes < CHUNK_BYTES && !queue.isEmpty(); ) {
            Batch batch = queue.remove();
            bytes += sizeOf(batch);
            queuedBytes -= sizeOf(batch);
            for (Scan scan = batch.scan(partition.cache.pages, batch.after()); scan.next(); position++) {
                cached = cached != null && cached.end() == position ? partition.chunkAfter(position) : cached;
                boolean skips = position < openedFor || (cached != null && cached.start() <= position);
                if (skips || encoder.size() >= CHUNK_BYTES || partition.numbering.beginsEra(position)) {
                    endChunk(firstStamp);
                }
                if (!skips) {
                    firstStamp = encoder.count() == 0 ? scan.stamp() : firstStamp;
                    encoder.add(scan);
                }
            }
        }
        endChunk(firstStamp);
    }

    private void encodeValues(CompactedPage page) {
        CompactedBatches.add(partition, position, page);
        values = null;
        endTurn();
        position = page.reached();
        servingSince = Math.min(servingSince, usedAt);
        if (page.isLast()) {
            close();
        } else {
            readValues();
        }
    }

    private boolean isCompactedAway(BraidException why) {
        return why.code() == ErrorCode.CURSOR_EXPIRED && partition.isCompacted();
    }

    private void endChunk(long firstStamp) {
        if (encoder.count() > 0) {
            long start = position - encoder.count();
            var bytes = encoder.finish(partition.numbering.offsetAfter(start), partition.cache.broker.allocator);
            partition.add(new Chunk(start, position, firstStamp, bytes, loop.nowMicros()));
        }
    }

    /** That the reader's own position is unsafe, or expired before a consumer's, says nothing of the consumer's. */
    private void fail(BraidException why) {
        boolean ownPosition = why.code() == ErrorCode.CURSOR_UNSAFE
                || (why.code() == ErrorCode.CURSOR_EXPIRED && position < openedFor);
        failure = ownPosition ? new BraidException(ErrorCode.UNAVAILABLE, why.getMessage()) : why;
        partition.wakeQuiet();
        partition.wake();
    }
}
