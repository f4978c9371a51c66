package braid.kafka;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.server.Assurance;
import braid.server.Errand;
import braid.server.Parts;
import braid.server.Parts.Part;
import braid.server.PlainSessions;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Saves in order what a producer that is not idempotent sends on one connection. Such a producer sends a refused batch
 * again, with whatever part of it was taken the first time. So it is made to wait while much is unsaved, and may retry on
 * full disks only if none of its batch was saved.
 */
final class WriteQueue {
    private static final long UNSAVED_BYTES = 8 << 20;

    private record Piece(Part part, CompletableFuture<Void> saved) {}

    private final Loop loop;
    private final Errand errand;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();

    /** For each shard with a batch under way, what is to follow that. */
    private final Map<Integer, ArrayDeque<Piece>> following = new HashMap<>();

    private long unsavedBytes;

    /** Whether some of the last batch has yet to get its place in the order. */
    private boolean busy;

    WriteQueue(Loop loop, Errand errand) {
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

    /** Saves changes, after those of all earlier turns. Shards whose last write found no room are tried before any other. */
    CompletableFuture<Void> write(PlainSessions sessions, Feed table, Bytes changes, Assurance assurance) {
        Parts parts = divide(table, changes);
        Set<Integer> first =
                parts.byShard().keySet().stream().filter(sessions::lacksRoom).collect(Collectors.toSet());
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        busy = true;
        offer(sessions, assurance, parts, first::contains, writes);
        return outcomeOf(writes)
                .thenRun(() -> offer(sessions, assurance, parts, shard -> !first.contains(shard), writes))
                .whenComplete((done, failure) -> {
                    busy = false;
                    giveTurnsSoon();
                })
                .thenCompose(all -> outcomeOf(writes))
                .thenCompose(saved -> assurance.confirm())
                .exceptionallyCompose(
                        failure -> errand.lapsed().thenCompose(late -> CompletableFuture.failedFuture(failure)));
    }

    private static Parts divide(Feed feed, Bytes changes) {
        Table table = feed.tables().get(0);
        Parts parts = new Parts(feed);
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
            PlainSessions sessions,
            Assurance assurance,
            Parts parts,
            IntPredicate shards,
            List<CompletableFuture<Void>> writes) {
        parts.byShard().forEach((shard, inOrder) -> {
            if (shards.test(shard)) {
                boolean idle = !following.containsKey(shard);
                ArrayDeque<Piece> queue = following.computeIfAbsent(shard, unused -> new ArrayDeque<>());
                for (Part part : inOrder) {
                    queue.add(new Piece(part, new CompletableFuture<>()));
                    writes.add(queue.getLast().saved.thenRun(() -> assurance.onPartSaved(shard)));
                    unsavedBytes += part.bytes();
                }
                if (idle) {
                    sendNext(sessions, shard, queue);
                }
            }
        });
    }

    /** Sends as one batch what has gathered for a shard. */
    private void sendNext(PlainSessions sessions, int shard, ArrayDeque<Piece> queue) {
        if (queue.isEmpty()) {
            following.remove(shard);
            return;
        }
        List<Piece> pieces = new ArrayList<>(List.of(queue.remove()));
        Part batch = pieces.get(0).part;
        while (!queue.isEmpty() && batch.tryJoin(queue.element().part)) {
            pieces.add(queue.remove());
        }
        var unused = sessions.save(errand, batch)
                .whenCompleteAsync(
                        (ack, failure) -> {
                            unsavedBytes -= batch.bytes();
                            giveTurnsSoon();
                            sendNext(sessions, shard, queue);
                            for (Piece piece : pieces) {
                                if (failure == null) {
                                    piece.saved.complete(null);
                                } else {
                                    piece.saved.completeExceptionally(failure);
                                }
                            }
                        },
                        loop);
    }

    private static CompletableFuture<Void> outcomeOf(List<CompletableFuture<Void>> writes) {
        return Refusals.orElse(CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)), why -> {
            if (why.code() != ErrorCode.DISK_FULL
                    || writes.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
                throw why;
            }
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Only a part of the batch was saved, and to send it again would repeat that. " + why.getMessage());
        });
    }
}
