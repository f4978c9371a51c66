package braid.kafka;

import braid.client.Saved;
import braid.client.Writer;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Hands the batches of producers that are not idempotent to the client library's writer, and makes producers wait while
 * its buffer is full. A refusal would not do: such a producer sends a refused batch again, after later ones, and with
 * whatever part of it was taken the first time.
 */
final class WriteQueue {
    private static final long PAUSE_MICROS = 5_000;

    private final Loop loop;
    private final Writer writer;
    private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();

    /** Whether the writer has taken only a part of the last batch. */
    private boolean full;

    WriteQueue(Loop loop, Writer writer) {
        this.loop = loop;
        this.writer = writer;
    }

    /** Completes when one batch may be written, at once. Until then it need not be decompressed. */
    CompletableFuture<Void> awaitTurn() {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        if (full || !waiting.isEmpty()) {
            waiting.add(turn);
        } else {
            turn.complete(null);
        }
        return turn;
    }

    /** Saves changes, after those of all earlier turns. */
    CompletableFuture<Void> write(String table, Bytes changes) {
        CompletableFuture<List<CompletableFuture<Saved>>> taken = new CompletableFuture<>();
        offer(table, changes, new ArrayList<>(), taken);
        return taken.thenCompose(writes -> CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)));
    }

    private void offer(
            String table,
            Bytes changes,
            List<CompletableFuture<Saved>> writes,
            CompletableFuture<List<CompletableFuture<Saved>>> taken) {
        full = false;
        ChangeFormat change = new ChangeFormat();
        int takenBytes = 0;
        try {
            for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
                change.read(in);
                writes.add(writer.write(table, change));
                takenBytes = changes.length() - in.remaining();
            }
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.OVERLOADED) {
                taken.completeExceptionally(refusal);
                return;
            }
            full = true;
            Bytes rest = changes.slice(takenBytes, changes.length() - takenBytes);
            loop.schedule(PAUSE_MICROS, () -> {
                offer(table, rest, writes, taken);
                while (!full && !waiting.isEmpty()) {
                    waiting.remove().complete(null);
                }
            });
            return;
        }
        taken.complete(writes);
    }
}
