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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves in order what a producer that is not idempotent sends on one connection. Such a producer sends a refused batch
 * again, with whatever part of it was taken the first time. So it is made to wait while much is unsaved, and may retry on
 * full disks only if none of its batch was saved. A batch for several shards is begun only if all have room, and if a disk
 * then fills under it, the rest waits for a while. A batch for a pinned table is never divided.
 *
 * <p>Answers leave in order, so a batch for a shard that is down holds up the later ones. It is then <em>handed back</em>, if it lies in
 * one shard and its client retries in order. No newer batch may pass that retry, which bears no mark. So all that follow for the shard
 * are handed back too, and once it is back the producer is made to connect anew.
 */
final class WriteQueue {
    private static final long UNSAVED_BYTES = 8 << 20;
    private static final long ROOM_PAUSE_MICROS = 500_000;

    /**
     * A part that waits for its shard.
     *
     * @param waitsUntil the loop's time until which it is tried again on full disks
     * @param stall null if it cannot be handed back
     * @param saved completes with its first change's Kafka offset, which has a meaning only in a pinned table
     */
    private record Piece(
            Part part, long waitsUntil, @Nullable Stall stall, CompletableFuture<Long> saved) {}

    /** The number of a batch on its connection, and the loop's time from which it may be handed back. */
    private record Stall(int table, long batch, long from) {}

    private final Loop loop;
    private final WriteScope errand;
    private final Consumer<String> reconnect;
    private final Set<Integer> downShards = new HashSet<>();
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();

    /** For each shard with a batch under way, what is to follow that. */
    private final Map<Integer, ArrayDeque<Piece>> following = new HashMap<>();

    private long unsavedBytes;
    private long batches;
    private long lastSavedBatch;

    /** Whether some of the last batch has yet to get its place in the order. */
    private boolean busy;

    WriteQueue(Loop loop, WriteScope errand, Consumer<String> reconnect) {
        this.reconnect = reconnect;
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
    CompletableFuture<Long> write(
            Caller caller, Feed table, Bytes changes, Assurance assurance, long patienceMicros, boolean mayHandBack) {
        Parts parts = divide(table, changes);
        boolean isDivided =
                parts.byShard().values().stream().mapToInt(List::size).sum() > 1;
        long waitsUntil = isDivided ? loop.nowMicros() + patienceMicros : Long.MIN_VALUE;
        List<CompletableFuture<Long>> writes = new ArrayList<>();
        long batch = ++batches;
        Stall stall = mayHandBack ? new Stall(table.id(), batch, loop.nowMicros() + patienceMicros) : null;
        busy = true;
        return caller.rooms
                .require(table.id(), isDivided ? parts.byShard().keySet() : Set.of())
                .thenRun(() -> offer(caller, assurance, parts, waitsUntil, stall, writes))
                .whenComplete((done, failure) -> {
                    busy = false;
                    giveTurnsSoon();
                })
                .thenCompose(all -> outcomeOf(writes))
                .thenRun(() -> lastSavedBatch = Math.max(lastSavedBatch, batch))
                .thenCompose(saved -> assurance.confirm())
                .thenCompose(confirmed -> writes.get(0))
                .exceptionallyCompose(
                        failure -> errand.lapsed().thenCompose(late -> CompletableFuture.failedFuture(failure)));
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
            Caller caller,
            Assurance assurance,
            Parts parts,
            long waitsUntil,
            @Nullable Stall stall,
            List<CompletableFuture<Long>> writes) {
        parts.byShard().forEach((shard, inOrder) -> {
            if (stall != null && downShards.contains(shard)) {
                throw down(shard);
            }
            boolean idle = !following.containsKey(shard);
            ArrayDeque<Piece> queue = following.computeIfAbsent(shard, unused -> new ArrayDeque<>());
            for (Part part : inOrder) {
                queue.add(new Piece(part, waitsUntil, stall, new CompletableFuture<>()));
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
            return;
        }
        List<Piece> pieces = new ArrayList<>(List.of(queue.remove()));
        Part batch = pieces.get(0).part;
        List<Integer> starts = new ArrayList<>(List.of(0));
        while (!queue.isEmpty() && batch.tryJoin(queue.element().part)) {
            starts.add(batch.count() - queue.element().part.count());
            pieces.add(queue.remove());
        }
        Stall stall = pieces.stream().allMatch(piece -> piece.stall != null) ? pieces.get(0).stall : null;
        WriteScope scope = stall == null ? errand : errand.part();
        var saved = save(
                caller,
                scope,
                batch,
                pieces.stream().mapToLong(Piece::waitsUntil).max().orElseThrow());
        if (stall != null) {
            watch(caller, shard, stall, scope, saved);
        }
        var unused = saved.whenCompleteAsync(
                (ack, failure) -> {
                    unsavedBytes -= batch.bytes();
                    if (failure != null && stall != null && scope.whyWithdrawn() != null) {
                        handBackAll(caller, shard, stall.table, queue);
                    }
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

    private void watch(Caller caller, int shard, Stall stall, WriteScope scope, CompletableFuture<?> saved) {
        Loop.Timer look = loop.schedule(Math.max(ROOM_PAUSE_MICROS, stall.from - loop.nowMicros()), () -> {
            var mayWait = lastSavedBatch > stall.batch
                    ? caller.rooms.answers(stall.table, shard)
                    : CompletableFuture.completedFuture(true);
            var unused = mayWait.thenAccept(waits -> {
                if (waits) {
                    watch(caller, shard, stall, scope, saved);
                } else {
                    scope.withdraw(down(shard));
                }
            });
        });
        var unused = saved.whenComplete((ack, failure) -> look.cancel());
    }

    private void handBackAll(Caller caller, int shard, int table, ArrayDeque<Piece> queue) {
        if (downShards.add(shard)) {
            reconnectOnReturn(caller, shard, table);
        }
        List<Piece> behind = new ArrayList<>();
        queue.removeIf(piece -> piece.stall != null && behind.add(piece));
        behind.forEach(piece -> unsavedBytes -= piece.part.bytes());
        loop.execute(() -> behind.forEach(piece -> piece.saved.completeExceptionally(down(shard))));
    }

    private void reconnectOnReturn(Caller caller, int shard, int table) {
        if (errand.whyWithdrawn() == null) {
            var unused = caller.rooms.answers(table, shard).thenAccept(isBack -> {
                if (isBack) {
                    reconnect.accept(
                            "shard " + shard + " is back, and only a new connection keeps its retries in order");
                } else {
                    loop.schedule(ROOM_PAUSE_MICROS, () -> reconnectOnReturn(caller, shard, table));
                }
            });
        }
    }

    private static BraidException down(int shard) {
        return new BraidException(ErrorCode.UNAVAILABLE, "Shard " + shard + " does not answer.");
    }

    /** A shard can know that a repeat is saved, and no longer where. */
    static long offsetOf(Ack ack, int change) {
        return ack.sequences().length == 0 ? Outcome.NO_OFFSET : ack.offsetOf(change);
    }

    private CompletableFuture<Ack> save(Caller caller, WriteScope scope, Part batch, long waitsUntil) {
        return caller.sessions
                .save(scope, batch)
                .whenComplete((ack, failure) -> caller.rooms.onAnswer(batch.shard(), failure == null))
                .exceptionallyCompose(
                        failure -> Futures.isRefusal(failure, ErrorCode.DISK_FULL) && loop.nowMicros() < waitsUntil
                                ? Broker.pause(loop, ROOM_PAUSE_MICROS)
                                        .thenCompose(later -> save(caller, scope, batch, waitsUntil))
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
