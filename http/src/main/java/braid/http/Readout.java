package braid.http;

import braid.client.Batch;
import braid.client.Scan;
import braid.client.Source;
import braid.host.Loop;
import braid.json.StreamFinder;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Feed;
import braid.model.HandOff;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves changes from a source into an answer, only as fast as the socket takes them. So a slow reader stops its
 * source's credit, and costs one buffer.
 */
final class Readout {
    /** How long a stream's status line waits for its source, which may yet refuse the cursor. */
    private static final long FIRST_WORD_MICROS = 200_000;

    private static final long HEARTBEAT_MICROS = 15_000_000;
    private static final int PAGE_BYTES = 4 << 20;

    private record Open(Source source, StreamFinder streams) {}

    private final Loop loop;
    private final Exchange exchange;
    private final Query query;
    private final Answer answer;
    private @Nullable Open open;
    private @Nullable Cursor cursor;
    private long count;
    private boolean ended;

    Readout(Site site, Exchange exchange, Query query) throws IOException {
        this.loop = site.loop;
        this.exchange = exchange;
        this.query = query;
        this.answer = Answer.in(query, exchange);
        site.readers.take(1);
        exchange.onEnd(() -> {
            ended = true;
            site.readers.giveBack(1);
        });
    }

    /** Goes on when a result comes, even after the answer has ended, so that what was opened can be closed. */
    <T> void when(CompletableFuture<T> result, Consumer<T> next) {
        var unused = result.whenComplete((value, failure) -> loop.execute(() -> {
            if (failure == null) {
                exchange.attempt(() -> next.accept(value));
            } else if (Futures.cause(failure) instanceof BraidException refusal) {
                exchange.attempt(() -> answer.fail(refusal));
            } else {
                exchange.fail(failure);
            }
        }));
    }

    void start(Source source, Feed feed, Cursor from) {
        if (ended) {
            return;
        }
        open = new Open(source, new StreamFinder(exchange.client(), feed));
        cursor = from;
        exchange.headers().set("Braid-Cursor", from.toString());
        if (query.format() == Query.Format.PAGE) {
            after(query.patience().toMillis() * 1000, () -> end(false, null));
        } else {
            after(FIRST_WORD_MICROS, this::beat);
            exchange.onEnd(loop.every(HEARTBEAT_MICROS, () -> exchange.attempt(this::beat))::cancel);
        }
        exchange.onWritable(this::pump);
        source.onReady(() -> exchange.attempt(this::pump));
    }

    /** Takes one batch, and leaves the next to a later task, so that readers take turns. */
    private void pump() throws IOException {
        if (open == null || !exchange.isWritable()) {
            return;
        }
        Batch batch;
        try {
            batch = open.source.poll();
        } catch (BraidException refusal) {
            if (query.format() == Query.Format.PAGE && count > 0) {
                end(false, null); // The next request gets the refusal.
            } else {
                answer.fail(refusal);
            }
            return;
        }
        if (batch != null) {
            take(batch, open.streams);
            exchange.resume();
        } else if (open.source.isFinished()) {
            end(true, null);
        } else if (query.format() == Query.Format.PAGE && count > 0 && !query.untilNow()) {
            end(false, null);
        }
    }

    private void take(Batch batch, StreamFinder streams) throws IOException {
        streams.onBatch(batch);
        for (Scan change = batch.scan(); change.next(); ) {
            if (isFull()) {
                end(false, null);
                return;
            }
            cursor = change.cursor();
            answer.change(change, streams.streamOf(batch, change), cursor);
            count++;
        }
        cursor = batch.cursor();
        HandOff handOff = batch.handOff();
        if (handOff != null || isFull()) {
            end(open != null && open.source.isFinished() && handOff == null, handOff);
        } else {
            answer.progress(cursor);
        }
    }

    private boolean isFull() {
        return count >= query.limit() || (query.format() == Query.Format.PAGE && answer.bytes() >= PAGE_BYTES);
    }

    private void beat() throws IOException {
        if (cursor != null && exchange.isWritable()) {
            answer.progress(cursor);
        }
    }

    private void end(boolean finished, @Nullable HandOff handOff) throws IOException {
        if (cursor != null && !ended) {
            answer.end(cursor, finished, handOff);
        }
    }

    private void after(long micros, Exchange.Step step) {
        exchange.onEnd(loop.schedule(micros, () -> exchange.attempt(step))::cancel);
    }
}
