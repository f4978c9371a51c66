package braid.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Start;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Stamps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses the streams of a page for a worker that is behind. One batch of history can fill a page, so a stream that is ahead is left out while
 * one that is far behind it has something to give. Otherwise that one could wait until its changes had expired.
 *
 * <p>Streams that the coordinator calls silent are never asked, and keep no others out.
 */
final class LaggingStreamPicker {
    /** Streams whose checkpoints are this close share a page. */
    private static final long TOGETHER_MILLIS = 5_000;

    /** Less than the shortest session. Streams that have shown nothing by then keep no others out. */
    private static final long PATIENCE_MICROS = 1_000_000;

    private static final long OBSTACLE_CHECK_MICROS = 20_000;

    private final Site site;
    private final Exchange exchange;
    private final Query query;
    private final ResponsePump.Group group;
    private final List<Cursor> checkpoints;
    private final List<Cursor> answering;
    private final long deadline;

    LaggingStreamPicker(Site site, Exchange exchange, Query query, ResponsePump.Group group, List<Cursor> checkpoints) {
        this.site = site;
        this.exchange = exchange;
        this.query = query;
        this.group = group;
        this.checkpoints = checkpoints;
        Set<Integer> silent = new HashSet<>(group.silentStreams());
        this.answering =
                checkpoints.stream().filter(at -> !silent.contains(at.stream())).toList();
        this.deadline = site.loop.nowMicros() + PATIENCE_MICROS;
    }

    /** Gives the checkpoints of the streams to read. */
    CompletableFuture<List<Cursor>> choose(boolean isBehind) {
        if (!query.untilNow() || answering.size() == checkpoints.size() || answering.isEmpty()) {
            return isBehind ? chooseAfter(-1, checkpoints) : completedFuture(checkpoints);
        }
        // A reader until now does not open with a silent stream. It is left to wait for that only once the others have
        // nothing.
        return probe(answering)
                .thenCompose(has -> !has
                        ? completedFuture(checkpoints)
                        : isBehind ? chooseAfter(-1, answering) : completedFuture(answering));
    }

    /** Returns whether the choice has waited in vain. */
    boolean isOutOfTime() {
        return site.loop.nowMicros() >= deadline;
    }

    /** The streams with checkpoints up to that time have nothing to give. */
    private CompletableFuture<List<Cursor>> chooseAfter(long idleMillis, List<Cursor> candidates) {
        List<Cursor> untried =
                answering.stream().filter(at -> millis(at) > idleMillis).toList();
        long limit =
                untried.stream().mapToLong(LaggingStreamPicker::millis).min().orElse(0) + TOGETHER_MILLIS;
        List<Cursor> last = untried.stream().filter(at -> millis(at) <= limit).toList();
        if (last.size() == untried.size() || isOutOfTime()) {
            return completedFuture(candidates);
        }
        return probe(last)
                .thenCompose(has -> has
                        ? completedFuture(candidates.stream()
                                .filter(at -> millis(at) <= limit)
                                .toList())
                        : chooseAfter(limit, candidates));
    }

    /** Says whether some streams have anything to give. A final refusal counts, so that the page meets it. */
    private CompletableFuture<Boolean> probe(List<Cursor> streams) {
        CompletableFuture<Reader> opening = exchange.client()
                .openReader(query.readOptions(Start.after(streams), site).untilNow());
        long left = Math.max(0, deadline - site.loop.nowMicros());
        return Futures.within(site.loop, left, opening.handle((reader, failure) -> true), false)
                .thenCompose(inTime -> {
                    if (inTime) {
                        return opening.thenCompose(this::hasAnything);
                    }
                    var unused = opening.thenAccept(Reader::close);
                    return completedFuture(false);
                })
                .exceptionallyCompose(failure -> Futures.cause(failure) instanceof BraidException refusal
                        ? completedFuture(!refusal.isRetryable())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Boolean> hasAnything(Reader reader) {
        CompletableFuture<Boolean> has = new CompletableFuture<>();
        Loop.Timer timer = site.loop.every(OBSTACLE_CHECK_MICROS, () -> {
            if (reader.obstacle() != null || isOutOfTime()) {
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
        if (!batch.isEmpty() || (handOff != null && ResponsePump.isArrival(reader, batch.cursor()))) {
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
