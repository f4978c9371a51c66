package braid.kafka;

import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Table;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.WriteProtocol.Ack;
import braid.server.Assurance;
import braid.server.Parts;
import braid.server.Parts.Part;
import braid.server.WriteScope;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Saves in order what a producer that is not idempotent sends on one connection. Such a producer sends a refused batch
 * again, with whatever part of it was taken the first time. So it is made to wait while much is unsaved, and may retry on
 * full disks only if none of its batch was saved. A batch for several shards is begun only if all have room, and if a disk
 * then fills under it, the rest waits for a while. A batch for a pinned table is never divided.
 */
final class WriteQueue {
    private static final long UNSAVED_BYTES = 8 << 20;
    private static final long ROOM_PAUSE_MICROS = 500_000;

    /**
     * A part that waits for its shard.
     *
     * @param waitsUntil the loop's time until which it is tried again on full disks
     * @param saved completes with its first change's Kafka offset, which has a meaning only in a pinned table
     */
    private record Piece(Part part, long waitsUntil, CompletableFuture<Long> saved) {}

    private final Loop loop;
    private final WriteScope errand;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();

    /** For each shard with a batch under way, what is to follow that. */
    private final Map<Integer, ArrayDeque<Piece>> following = new HashMap<>();

    /** And when that batch was begun. */
    private final Map<Integer, Long> begunAt = new HashMap<>();

    private long unsavedBytes;

    /** Whether some of the last batch has yet to get its place in the order. */
    private boolean busy;

    WriteQueue(Loop loop, WriteScope errand) {
        this.loop = loop;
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
        Parts parts = divide(table, changes);
        boolean isDivided =
                parts.byShard().values().stream().mapToInt(List::size).sum() > 1;
        long waitsUntil = isDivided ? loop.nowMicros() + patienceMicros : Long.MIN_VALUE;
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        busy = true;
        return caller.rooms
                .require(table.id(), isDivided ? parts.byShard().keySet() : Set.of())
                .thenRun(() -> offer(caller, assurance, parts, waitsUntil, writes))
                .whenComplete((done, failure) -> {
                    busy = false;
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

    private static Parts divide(Feed feed, Bytes changes) {
        Table table = feed.tables().get(0);
        Parts parts = new Parts(feed, table.pinned() ? Limits.PINNED_BATCH_BYTES : Limits.BATCH_BYTES);
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            change.read(in);
            change.validate();
            parts.add(table.partitionOf(change), change.encoded());
        }
        return parts;
    }

    private boolean isFree() {
        return !busy && unsavedBytes < UNSAVED_BYTES;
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

    private void offer(
            Caller caller, Assurance assurance, Parts parts, long waitsUntil, List<CompletableFuture<Long>> writes) {
        parts.byShard().forEach((shard, inOrder) -> {
            boolean idle = !following.containsKey(shard);
            ArrayDeque<Piece> queue = following.computeIfAbsent(shard, unused -> new ArrayDeque<>());
            for (Part part : inOrder) {
                queue.add(new Piece(part, waitsUntil, new CompletableFuture<>()));
                writes.add(queue.getLast().saved.thenApply(offset -> {
                    assurance.onPartSaved(shard);
                    return offset;
                }));
                unsavedBytes += part.bytes();
            }
            if (idle) {
                sendNext(caller, shard, queue);
            }
        });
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
                            giveTurnsSoon();
                            sendNext(caller, shard, queue);
                            for (int i = 0; i < pieces.size(); i++) {
                                Piece piece = pieces.get(i);
                                if (failure == null) {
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
