package braid.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Stamps;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Chooses the streams of a page for a worker that is behind. One batch of history can fill a page, so a stream that is ahead is left out while
 * one that is far behind it has something to give. Otherwise that one could wait until its changes had expired.
 */
final class Hindmost {
    /** Streams whose checkpoints are this close share a page. */
    private static final long TOGETHER_MILLIS = 5_000;

    /** Less than the shortest session. Streams that have shown nothing by then keep no others out. */
    private static final long PATIENCE_MICROS = 1_000_000;

    private static final long OBSTACLE_CHECK_MICROS = 20_000;
    private static final long ASK_AGAIN_MICROS = 250_000;

    private final Site site;
    private final Exchange exchange;
    private final Query query;
    private final Readout.Group group;
    private final List<Cursor> checkpoints;
    private final long deadline;

    Hindmost(Site site, Exchange exchange, Query query, Readout.Group group, List<Cursor> checkpoints) {
        this.site = site;
        this.exchange = exchange;
        this.query = query;
        this.group = group;
        this.checkpoints = checkpoints;
        this.deadline = site.loop.nowMicros() + PATIENCE_MICROS;
    }

    /** Gives the checkpoints of the streams to read. */
    CompletableFuture<List<Cursor>> choose() {
        return chooseAfter(-1);
    }

    /** The streams with checkpoints up to that time have nothing to give. */
    private CompletableFuture<List<Cursor>> chooseAfter(long idleMillis) {
        List<Cursor> untried = checkpoints.stream()
                .filter(at -> millis(at) > idleMillis && !site.unheard.has(at) && !site.unlocated.has(at))
                .toList();
        long limit = untried.stream().mapToLong(Hindmost::millis).min().orElse(0) + TOGETHER_MILLIS;
        List<Cursor> last = untried.stream().filter(at -> millis(at) <= limit).toList();
        if (last.size() == untried.size() || site.loop.nowMicros() >= deadline) {
            return completedFuture(checkpoints);
        }
        return probe(last)
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof BraidException refusal
                        ? completedFuture(!refusal.isRetryable()) // The page is to meet a final refusal.
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(has -> has
                        ? completedFuture(checkpoints.stream()
                                .filter(at -> millis(at) <= limit)
                                .toList())
                        : chooseAfter(limit));
    }

    /** A reader until now does not open while one of its shards has no leader. */
    private CompletableFuture<Boolean> probe(List<Cursor> streams) {
        BraidClient client = exchange.client();
        ReadOptions options = query.readOptions(Start.after(streams), site).untilNow();
        CompletableFuture<Reader> opening = client.openReader(options);
        CompletableFuture<Boolean> inTime = new CompletableFuture<>();
        Loop.Timer timer = site.loop.schedule(Math.max(0, deadline - site.loop.nowMicros()), () -> {
            keepAsking(site.loop, opening, () -> client.openReader(options), site.unlocated.begin(streams));
            inTime.complete(false);
        });
        var unused = opening.whenComplete((reader, failure) -> {
            timer.cancel();
            inTime.complete(true);
        });
        return inTime.thenCompose(opened -> opened ? opening.thenCompose(this::hasAnything) : completedFuture(false));
    }

    /** Ends a silence once a reader opens, or is refused for good. */
    private static void keepAsking(
            Loop loop,
            CompletableFuture<Reader> opening,
            Supplier<CompletableFuture<Reader>> open,
            CompletableFuture<Void> silence) {
        Futures.whenDone(
                loop,
                opening,
                reader -> {
                    reader.close();
                    silence.complete(null);
                },
                refusal -> {
                    if (refusal.isRetryable() && !silence.isDone()) {
                        loop.schedule(ASK_AGAIN_MICROS, () -> keepAsking(loop, open.get(), open, silence));
                    } else {
                        silence.complete(null);
                    }
                });
    }

    private CompletableFuture<Boolean> hasAnything(Reader reader) {
        CompletableFuture<Boolean> has = new CompletableFuture<>();
        Loop.Timer timer = site.loop.every(OBSTACLE_CHECK_MICROS, () -> {
            if (reader.obstacle() != null || site.loop.nowMicros() >= deadline) {
                has.complete(false);
            }
        });
        reader.onReady(() -> {
            try {
                for (Batch batch; !has.isDone() && (batch = reader.poll()) != null; ) {
                    look(reader, batch, has);
                }
                if (reader.isFinished()) {
                    has.complete(false);
                }
            } catch (BraidException refusal) {
                has.completeExceptionally(refusal);
            }
        });
        return has.whenComplete((known, failure) -> {
            timer.cancel();
            reader.close();
        });
    }

    /** An arrival at a hand-off is something to give, and so is a hand-off that may be passed. */
    private void look(Reader reader, Batch batch, CompletableFuture<Boolean> has) {
        HandOff handOff = batch.handOff();
        if (!batch.isEmpty() || (handOff != null && Readout.isArrival(reader, batch.cursor()))) {
            has.complete(true);
        } else if (handOff != null) {
            Futures.whenDone(
                    site.loop,
                    group.waitingFor(handOff),
                    givers -> {
                        if (givers.isEmpty()) {
                            has.complete(true);
                        } else if (!has.isDone()) {
                            reader.remove(batch.stream());
                        }
                    },
                    has::completeExceptionally);
        }
    }

    private static long millis(Cursor checkpoint) {
        return Stamps.toMillis(checkpoint.position().stamp());
    }
}
