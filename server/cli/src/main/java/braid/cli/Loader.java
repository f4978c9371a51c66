package braid.cli;

import braid.client.BraidClient;
import braid.json.ChangeInput;
import braid.json.ChangeLines;
import braid.model.BraidException;
import braid.model.Words;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Saves lines of changes in a table. Each failure says how many of them are saved. */
final class Loader {
    /** Less than fills the client's buffer, where a write would wait with no timeout. */
    private static final int WINDOW_BYTES = 16 << 20;

    private static final int OVERHEAD_BYTES = 256;

    private record Write(CompletableFuture<?> result, int weight) {}

    private final BraidClient client;
    private final String table;
    private final Duration patience;
    private final Semaphore window = new Semaphore(WINDOW_BYTES);

    /** An empty entry follows the last write. */
    private final BlockingQueue<Optional<Write>> inFlight = new LinkedBlockingQueue<>();

    private long saved;

    Loader(BraidClient client, String table, Duration patience) {
        this.client = client;
        this.table = table;
        this.patience = patience;
    }

    /** Returns the number of changes, once all are saved. Another thread reads the lines, so that a silent pipe hides no failure. */
    long load(ChangeLines lines) throws IOException {
        return load(lines, change -> change);
    }

    /** Does the same with what a function makes of each change in turn, unless that is null. */
    long load(ChangeLines lines, Function<ChangeInput, @Nullable ChangeInput> wanted) throws IOException {
        FutureTask<Boolean> sending = new FutureTask<>(() -> {
            send(lines, wanted);
            return true;
        });
        Thread sender = new Thread(sending, "put-lines");
        sender.setDaemon(true);
        sender.start();
        try {
            for (Optional<Write> next = inFlight.take(); next.isPresent(); next = inFlight.take()) {
                await(next.get());
            }
            sending.get();
            return saved;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException unreadable) {
                throw unreadable;
            }
            throw e.getCause() instanceof BraidException bad ? withProgress(bad) : new IllegalStateException(e);
        } finally {
            sending.cancel(true);
        }
    }

    private void send(ChangeLines lines, Function<ChangeInput, @Nullable ChangeInput> wanted)
            throws IOException, InterruptedException {
        try {
            for (ChangeInput line; (line = lines.next()) != null; ) {
                ChangeInput change = wanted.apply(line);
                if (change == null) {
                    continue;
                }
                // Two writers keep no order between them, so an outsize change takes the whole window.
                boolean isOutsize = change.isOutsize();
                int weight = isOutsize ? WINDOW_BYTES : Math.min(WINDOW_BYTES, change.bytes() + OVERHEAD_BYTES);
                window.acquire(weight);
                CompletableFuture<?> result =
                        isOutsize ? writeOutsize(change) : client.writer().write(table, change.decode());
                inFlight.add(Optional.of(new Write(result, weight)));
            }
        } finally {
            inFlight.add(Optional.empty());
        }
    }

    private CompletableFuture<?> writeOutsize(ChangeInput change) {
        return client.namedWriters().writeAlone(table, ".salvage", change.key(), change.value(), change.headers());
    }

    private void await(Write oldest) {
        try {
            WriteCommand.await(oldest.result, patience);
        } catch (BraidException refusal) {
            String progress = " Saved the first " + Words.count(saved, "change") + ", and perhaps some later ones.";
            throw new BraidException(refusal.code(), refusal.getMessage() + progress, refusal.retryAfterMillis());
        }
        window.release(oldest.weight);
        saved++;
    }

    private BraidException withProgress(BraidException badLine) {
        String progress = saved == 0
                ? " Nothing was saved."
                : " Saved the " + Words.count(saved, "change") + " before it, and no more.";
        return new BraidException(badLine.code(), badLine.getMessage() + progress);
    }
}
