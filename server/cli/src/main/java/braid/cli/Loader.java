package braid.cli;

import braid.client.BraidClient;
import braid.client.Saved;
import braid.json.ChangeInput;
import braid.json.ChangeLines;
import braid.model.BraidException;
import braid.model.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Saves lines of changes in a table. Each failure says how many of them are saved. */
final class Loader {
    /** Less than fills the client's buffer, where a write would wait with no timeout. */
    private static final long WINDOW_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES = 256;

    private record Write(CompletableFuture<Saved> result, int weight) {}

    private final BraidClient client;
    private final String table;
    private final Duration patience;
    private final Queue<Write> inFlight = new ArrayDeque<>();
    private long weight;
    private long saved;

    Loader(BraidClient client, String table, Duration patience) {
        this.client = client;
        this.table = table;
        this.patience = patience;
    }

    /** Returns the number of changes, once all are saved. */
    long load(ChangeLines lines) throws IOException {
        for (ChangeInput change = next(lines); change != null; change = next(lines)) {
            Write write = new Write(client.writer().write(table, change.decode()), change.bytes() + OVERHEAD_BYTES);
            inFlight.add(write);
            weight += write.weight;
            drainTo(WINDOW_BYTES);
        }
        drainTo(0);
        return saved;
    }

    private @Nullable ChangeInput next(ChangeLines lines) throws IOException {
        try {
            return lines.next();
        } catch (BraidException bad) {
            drainTo(0);
            String progress = saved == 0
                    ? " Nothing was saved."
                    : " Saved the " + Words.count(saved, "change") + " before it, and no more.";
            throw new BraidException(bad.code(), bad.getMessage() + progress);
        }
    }

    /** Also takes the answers that have come, so that a slow pipe hears of a refusal with its next line. */
    private void drainTo(long bytes) {
        while (!inFlight.isEmpty() && (weight > bytes || inFlight.peek().result.isDone())) {
            Write oldest = inFlight.remove();
            try {
                WriteCommand.await(oldest.result, patience);
            } catch (BraidException refusal) {
                String progress = " Saved the first " + Words.count(saved, "change") + ", and perhaps some later ones.";
                throw new BraidException(refusal.code(), refusal.getMessage() + progress, refusal.retryAfterMillis());
            }
            weight -= oldest.weight;
            saved++;
        }
    }
}
