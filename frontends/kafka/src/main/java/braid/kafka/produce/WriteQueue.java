package braid.kafka.produce;

import static java.util.Objects.requireNonNull;

import braid.host.Loop;
import braid.kafka.Broker;
import braid.kafka.KafkaErrors;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Owners;
import braid.model.ShardMap;
import braid.model.Table;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.WriteProtocol.Ack;
import braid.server.Assurance;
import braid.server.FrontendContext;
import braid.server.Parts;
import braid.server.Parts.Part;
import braid.server.WriteScope;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Saves in order what a producer that is not idempotent sends on one connection. Such a producer sends a refused batch
 * again, with whatever part of it was taken the first time. So it is made to wait while much is unsaved, and may retry on
 * full disks only if none of its batch was saved. A batch for several shards is begun only if all have room, and if a disk
 * then fills under it, the rest waits for a while. A batch for a pinned table is never divided.
 *
 * <p>All that is under way was divided among the same shards. When one of those has ended, the rest is first let finish.
 */
public final class WriteQueue {
    private static final long UNSAVED_BYTES = 8 << 20;
    private static final long ROOM_PAUSE_MICROS = 500_000;

    /**
     * A part that waits for its shard.
     *
     * @param waitsUntil the loop's time until which it is tried again on full disks
     * @param saved completes with its first change's Kafka offset, which has a meaning only in a pinned table
     */
    private record Piece(Part part, Assurance assurance, long waitsUntil, CompletableFuture<Long> saved) {}

    /** A piece whose changes are so many of a part's, from the one at an index. */
    private record Refused(Piece piece, Part part, int first, int count) {}

    private final FrontendContext context;
    private final Loop loop;
    private final WriteScope errand;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();

    /** For each shard with a batch under way, what is to follow that. */
    private final Map<Integer, ArrayDeque<Piece>> following = new HashMap<>();

    /** And when that batch was begun. */
    private final Map<Integer, Long> begunAt = new HashMap<>();

    /** What ended shards have refused, in order. */
    private final List<Refused> moved = new ArrayList<>();

    private final Set<Integer> endedShards = new TreeSet<>();

    /** Those that have just got a queue, and have no batch under way yet. */
    private final ArrayDeque<Integer> idleShards = new ArrayDeque<>();

    private Owners owners = ShardMap.NONE.now();
    private long unsavedBytes;

    /** Whether some of the last batch has yet to get its place in the order. */
    private boolean busy;

    public WriteQueue(FrontendContext context, WriteScope errand) {
        this.context = context;
        this.loop = context.loop();
        this.errand = errand;
    }

    /** Completes when one batch may be written, at once. Until then it need not be decompressed. */
    CompletableFuture<Void> awaitTurn() {
        if (isFree() && waiting.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        waiting.add(new CompletableFuture<>());
        return waiting.getLast();
    }

    /** Saves changes, after those of all earlier turns. Returns the offset of the first, if the table is pinned. */
    CompletableFuture<Long> write(Caller caller, Feed table, Bytes changes, Assurance assurance, long patienceMicros) {
        owners = following.isEmpty() ? context.shardMap().now() : owners;
        Parts parts = divide(table, changes);
        boolean isDivided =
                parts.byShard().values().stream().mapToInt(List::size).sum() > 1;
        long waitsUntil = isDivided ? loop.nowMicros() + patienceMicros : Long.MIN_VALUE;
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        busy = true;
        return caller.rooms
                .require(table.id(), isDivided ? parts.byShard().keySet() : Set.of())
                .thenRun(() -> {
                    writes.addAll(offer(assurance, parts, waitsUntil));
                    sendToIdle(caller);
                })
                .whenComplete((done, failure) -> {
                    busy = false;
                    followMoves(caller);
                    giveTurnsSoon();
                })
                .thenCompose(all -> outcomeOf(writes))
                .thenCompose(saved -> assurance.confirm())
                .thenCompose(confirmed -> writes.get(0))
                .exceptionallyCompose(
                        failure -> errand.lapsed().thenCompose(late -> CompletableFuture.failedFuture(failure)));
    }

    /** Returns the shards that have not answered a batch which was begun by this time. */
    BitSet awaitedSince(long time) {
        BitSet shards = new BitSet();
        begunAt.forEach((shard, since) -> shards.set(shard, since <= time));
        return shards;
    }

    private Parts partsOf(Feed feed) {
        Table table = feed.tables().get(0);
        Owners among = owners;
        return new Parts(
                feed,
                partition -> among.shardOf(table, partition),
                table.pinned() ? Limits.PINNED_BATCH_BYTES : Limits.BATCH_BYTES);
    }

    private Parts divide(Feed feed, Bytes changes) {
        Table table = feed.tables().get(0);
        Parts parts = partsOf(feed);
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            change.read(in);
            change.validate();
            parts.add(table.partitionOf(change), change.encoded());
        }
        return parts;
    }

    private boolean isFree() {
        return !busy && moved.isEmpty() && unsavedBytes < UNSAVED_BYTES;
    }

    private void giveTurnsSoon() {
        if (!waiting.isEmpty()) {
            loop.execute(() -> {
                while (isFree() && !waiting.isEmpty()) {
                    waiting.remove().complete(null);
                }
            });
        }
    }

    private List<CompletableFuture<Long>> offer(Assurance assurance, Parts parts, long waitsUntil) {
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        parts.byShard().forEach((shard, inOrder) -> {
            if (!following.containsKey(shard)) {
                idleShards.add(shard);
            }
            ArrayDeque<Piece> queue = following.computeIfAbsent(shard, unused -> new ArrayDeque<>());
            for (Part part : inOrder) {
                queue.add(new Piece(part, assurance, waitsUntil, new CompletableFuture<>()));
                writes.add(queue.getLast().saved);
                unsavedBytes += part.bytes();
            }
        });
        return writes;
    }

    private void sendToIdle(Caller caller) {
        while (!idleShards.isEmpty()) {
            int shard = idleShards.remove();
            sendNext(caller, shard, requireNonNull(following.get(shard)));
        }
    }

    /** Divides anew what ended shards have refused, once nothing else is under way. */
    private void followMoves(Caller caller) {
        if (busy || moved.isEmpty() || !endedShards.containsAll(following.keySet())) {
            return;
        }
        int ended = Collections.max(endedShards);
        endedShards.clear();
        Futures.whenDone(
                loop,
                context.shardsAfter(ended),
                map -> {
                    owners = map.now();
                    following
                            .values()
                            .forEach(queue -> queue.forEach(piece -> {
                                moved.add(new Refused(piece, piece.part, 0, piece.part.count()));
                                unsavedBytes -= piece.part.bytes();
                            }));
                    following.clear();
                    moved.forEach(this::offerAgain);
                    moved.clear();
                    sendToIdle(caller);
                    giveTurnsSoon();
                },
                loop::fail);
    }

    private void offerAgain(Refused refused) {
        Piece piece = refused.piece;
        Parts parts = partsOf(refused.part.table());
        parts.addFrom(refused.part, refused.first, refused.count);
        List<CompletableFuture<Long>> writes = offer(piece.assurance, parts, piece.waitsUntil);
        Futures.whenDone(
                loop,
                outcomeOf(writes).thenCompose(saved -> writes.get(0)),
                piece.saved::complete,
                piece.saved::completeExceptionally);
    }

    /** Sets aside the pieces of a refused batch, which begin at {@code starts}. Those behind it stay in their queue. */
    private void onMoved(Part batch, List<Piece> pieces, List<Integer> starts) {
        for (int i = 0; i < pieces.size(); i++) {
            int end = i + 1 < starts.size() ? starts.get(i + 1) : batch.count();
            moved.add(new Refused(pieces.get(i), batch, starts.get(i), end - starts.get(i)));
        }

        endedShards.add(batch.shard());
        begunAt.remove(batch.shard());
    }

    /** Sends as one batch what has gathered for a shard. */
    private void sendNext(Caller caller, int shard, ArrayDeque<Piece> queue) {
        if (queue.isEmpty()) {
            following.remove(shard);
            begunAt.remove(shard);
            return;
        }
        begunAt.put(shard, loop.nowMicros());
        List<Piece> pieces = new ArrayList<>(List.of(queue.remove()));
        Part batch = pieces.get(0).part;
        List<Integer> starts = new ArrayList<>(List.of(0));
        while (!queue.isEmpty() && batch.tryJoin(queue.element().part)) {
            starts.add(batch.count() - queue.element().part.count());
            pieces.add(queue.remove());
        }
        var unused = save(
                        caller,
                        batch,
                        pieces.stream().mapToLong(Piece::waitsUntil).max().orElseThrow())
                .whenCompleteAsync(
                        (ack, failure) -> {
                            unsavedBytes -= batch.bytes();
                            if (failure != null && Futures.isRefusal(failure, ErrorCode.MOVED)) {
                                onMoved(batch, pieces, starts);
                                followMoves(caller);
                                return;
                            }
                            giveTurnsSoon();
                            sendNext(caller, shard, queue);
                            followMoves(caller);
                            for (int i = 0; i < pieces.size(); i++) {
                                Piece piece = pieces.get(i);
                                if (failure == null) {
                                    piece.assurance.onPartSaved(shard);
                                    piece.saved.complete(offsetOf(ack, starts.get(i)));
                                } else {
                                    piece.saved.completeExceptionally(failure);
                                }
                            }
                        },
                        loop);
    }

    /** A shard can know that a repeat is saved, and no longer where. */
    static long offsetOf(Ack ack, int change) {
        return ack.sequences().length == 0 ? Outcome.NO_OFFSET : ack.offsetOf(change);
    }

    private CompletableFuture<Ack> save(Caller caller, Part batch, long waitsUntil) {
        return caller.sessions
                .save(errand, batch)
                .whenComplete((ack, failure) -> caller.rooms.onAnswer(batch.shard(), failure == null))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.DISK_FULL)
                                && loop.nowMicros() < waitsUntil
                        ? Broker.pause(loop, ROOM_PAUSE_MICROS).thenCompose(later -> save(caller, batch, waitsUntil))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean foundNoRoom(CompletableFuture<Long> write) {
        return write.handle((done, failure) -> failure != null && Futures.isRefusal(failure, ErrorCode.DISK_FULL))
                .join();
    }

    private static CompletableFuture<Void> outcomeOf(List<CompletableFuture<Long>> writes) {
        return KafkaErrors.orElse(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)), why -> {
            if (why.code() != ErrorCode.DISK_FULL || writes.stream().allMatch(WriteQueue::foundNoRoom)) {
                throw why;
            }
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Only a part of the batch was saved, and to send it again would repeat that. " + why.getMessage());
        });
    }
}
