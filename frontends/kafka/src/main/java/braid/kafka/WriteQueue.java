package braid.kafka;

import braid.client.Saved;
import braid.client.Writer;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Hands the batches of producers that are not idempotent to the client library's writer. Such a producer sends a refused
 * batch again, with whatever part of it was taken the first time. So it is made to wait while the writer's buffer is
 * full, and may retry on full disks only if none of its batch was saved.
 */
final class WriteQueue {
    private static final long PAUSE_MICROS = 5_000;

    private final Loop loop;
    private final Writer writer;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();

    /** The shards whose last write found no room. A batch tries those before any other. */
    private final BitSet withoutRoom = new BitSet();

    /** Whether the writer has yet to take some of the last batch. */
    private boolean busy;

    WriteQueue(Loop loop, Writer writer) {
        this.loop = loop;
        this.writer = writer;
    }

    /** Completes when one batch may be written, at once. Until then it need not be decompressed. */
    CompletableFuture<Void> awaitTurn() {
        if (!busy && waiting.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        waiting.add(new CompletableFuture<>());
        return waiting.getLast();
    }

    /** Saves changes, after those of all earlier turns. */
    CompletableFuture<Void> write(Table table, Bytes changes) {
        busy = true;
        BitSet first = (BitSet) withoutRoom.clone();
        List<CompletableFuture<Saved>> writes = new ArrayList<>();
        CompletableFuture<Void> taken = offer(table, first.isEmpty() ? Bytes.EMPTY : changes, first::get, writes)
                .thenCompose(offered -> outcomeOf(writes))
                .thenCompose(hasRoom -> offer(table, changes, shard -> !first.get(shard), writes));
        var unused = taken.whenComplete((done, failure) -> {
            busy = false;
            if (!waiting.isEmpty()) {
                loop.execute(this::giveTurns);
            }
        });
        return taken.thenCompose(all -> outcomeOf(writes));
    }

    private void giveTurns() {
        while (!busy && !waiting.isEmpty()) {
            waiting.remove().complete(null);
        }
    }

    /** Completes when the writer has taken the changes of some shards. */
    private CompletableFuture<Void> offer(
            Table table, Bytes changes, IntPredicate shards, List<CompletableFuture<Saved>> writes) {
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            int left = in.remaining();
            change.read(in);
            int shard = table.shardOf(table.partitionOf(change));
            try {
                if (shards.test(shard)) {
                    writes.add(writer.write(table.name(), change)
                            .whenComplete((saved, failure) -> withoutRoom.set(
                                    shard, failure != null && Futures.isRefusal(failure, ErrorCode.DISK_FULL))));
                }
            } catch (BraidException refusal) {
                Bytes rest = changes.slice(changes.length() - left, left);
                return refusal.code() == ErrorCode.OVERLOADED
                        ? Broker.pause(loop, PAUSE_MICROS).thenCompose(later -> offer(table, rest, shards, writes))
                        : CompletableFuture.failedFuture(refusal);
            }
        }
        return CompletableFuture.completedFuture(null);
    }

    private static CompletableFuture<Void> outcomeOf(List<CompletableFuture<Saved>> writes) {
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
