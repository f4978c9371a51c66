package braid.http;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.json.StreamFinder;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.HandOff;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves changes from a source into an answer, only as fast as the socket takes them. So a slow reader stops its
 * source's credit, and costs one buffer.
 */
final class Readout {
    /** How long a stream's status line waits for its source, which may yet refuse the cursor. */
    private static final long FIRST_WORD_MICROS = 200_000;

    private static final long HEARTBEAT_MICROS = 15_000_000;
    private static final long HELD_MICROS = 200_000;
    private static final int RESUME_AFTER_MILLIS = 1_000;

    private static final int PAGE_BYTES = 4 << 20;
    private static final int CROWDED_PAGE_BYTES = 256 << 10;

    /** A stream is sent in parts of this size, since the JSON of one batch can take many MiB. */
    private static final int PART_BYTES = 128 << 10;

    /** A stream holds a batch, the next, and a buffer that keeps the size of the largest batch and half again. */
    private static final long COPIES_OF_A_BATCH = 4;

    /** Says which givers of a hand-off a group has not committed up to it. */
    interface Gate {
        CompletableFuture<List<Integer>> waitingFor(HandOff handOff);
    }

    private record Open(
            Reader source, StreamFinder streams, @Nullable Gate gate) {}

    /** A batch, and how far it is in the answer. */
    private record Taking(Batch batch, Scan change) {}

    private final Loop loop;
    private final Exchange exchange;
    private final Query query;
    private final Answer answer;
    private final MemoryBudget budget;
    private final MemoryBudget.Share held;
    private @Nullable Open open;
    private @Nullable Taking unfinished;
    private @Nullable Place place;
    private @Nullable PageEnd pageEnd;
    private long count;

    Readout(Site site, Exchange exchange, Query query) throws IOException {
        this.loop = site.loop;
        this.exchange = exchange;
        this.query = query;
        this.answer = Answer.in(query, exchange);
        this.budget = site.budget;
        // In a later task, since the eviction may come from inside a write of this same answer.
        this.held = site.context.newShare(() -> exchange.attempt(this::onEvicted));
        site.readers.take(1);
        exchange.onEnd(held::close);
        exchange.onGone(() -> site.readers.giveBack(1));
    }

    /** Goes on when a result comes. A refusal is sent in the form of this answer. */
    <T> void when(CompletableFuture<T> result, Exchange.Next<T> next) {
        exchange.when(result, next, answer::fail);
    }

    /** Sends what a reader of one stream gives, and closes it at the end. Only a group's reader has a gate. */
    void start(Reader reader, @Nullable Gate gate) {
        exchange.onEnd(reader::close);
        when(
                StreamFinder.of(exchange.client(), reader, query.untilNow()),
                streams -> begin(new Open(reader, streams, gate)));
    }

    private void begin(Open opened) {
        if (exchange.hasEnded()) {
            return;
        }
        open = opened;
        Reader reader = opened.source;
        Cursor from = reader.start().get(0);
        place = Place.at(from);
        exchange.headers().set("Braid-Cursor", from.toString());
        after(query.patience().toMillis() * 1000, this::onPatienceSpent);
        if (query.format() != Query.Format.PAGE || exchange.isHead()) {
            after(FIRST_WORD_MICROS, () -> withCursor(answer::progress));
            exchange.onEnd(
                    loop.every(HEARTBEAT_MICROS, () -> exchange.attempt(() -> withCursor(answer::heartbeat)))::cancel);
        } else if (!query.untilNow()) {
            pageEnd = new PageEnd(loop, () -> exchange.attempt(() -> end(false)));
            exchange.onEnd(pageEnd::cancel);
        }
        exchange.onWritable(this::pump);
        reader.onReady(() -> exchange.attempt(this::pump));
    }

    /** Takes one batch or a part of it, and leaves the next to a later task, so that readers take turns. */
    private void pump() throws IOException {
        if (open == null || !exchange.isWritable()) {
            return;
        }
        if (unfinished != null) {
            take(unfinished, open);
            exchange.resume();
            return;
        }
        Batch batch;
        try {
            batch = open.source.poll();
        } catch (BraidException refusal) {
            if (query.format() == Query.Format.PAGE && count > 0) {
                end(false); // The next request gets the refusal.
            } else {
                answer.fail(refusal);
            }
            return;
        }
        if (batch != null) {
            take(new Taking(batch, batch.scan()), open);
            if (pageEnd != null && count > 0 && !exchange.hasEnded()) {
                pageEnd.onBatch(batch.completeStamp());
            }
            exchange.resume();
        } else if (open.source.isFinished() && (place == null || place.handOff() == null)) {
            end(true);
        }
    }

    private void take(Taking taking, Open from) throws IOException {
        Batch batch = taking.batch;
        unfinished = null;
        if (query.format() != Query.Format.PAGE) {
            held.set(Math.max(held.bytes(), COPIES_OF_A_BATCH * batch.page().rawBytes()));
            held.onProgress();
        }
        for (Scan change = taking.change; change.next(); ) {
            if (isFull()) {
                end(false);
                return;
            }
            Cursor cursor = change.cursor();
            answer.change(change, from.streams.streamOf(batch, change), cursor);
            place = Place.at(cursor);
            count++;
            if (query.format() != Query.Format.PAGE && answer.bytes() >= PART_BYTES) {
                answer.send(query.format());
                unfinished = taking;
                return;
            }
        }
        if (query.format() == Query.Format.PAGE) {
            held.set(2L * answer.bytes()); // Its buffer doubles as it grows.
        }
        HandOff handOff = batch.handOff();
        if (handOff != null) {
            onHandOff(batch.cursor(), handOff, from);
            return;
        }
        place = Place.at(batch.cursor());
        if (isFull()) {
            end(from.source.isFinished());
        } else {
            answer.progress(batch.cursor());
        }
    }

    /**
     * An answer ends at each hand-off that it reaches. So a group can commit its arrival before it waits, and two
     * streams that give to each other cannot deadlock. Only a request that starts at the hand-off is held there.
     */
    private void onHandOff(Cursor arrival, HandOff handOff, Open from) throws IOException {
        Gate gate = from.gate;
        if (exchange.hasEnded()) {
            return;
        }
        if (place == null || place.handOff() == null) {
            place = new Place(arrival, false, handOff, gate == null ? null : handOff.givers());
        }
        if (gate == null || from.source.start().get(0).compareTo(arrival) < 0) {
            end(false);
            return;
        }
        when(gate.waitingFor(handOff), givers -> {
            if (exchange.hasEnded()) {
                return;
            }
            if (givers.isEmpty()) {
                place = Place.at(arrival);
                from.source.pass(arrival.stream());
                exchange.resume();
            } else {
                place = new Place(arrival, false, handOff, givers);
                loop.schedule(HELD_MICROS, () -> exchange.attempt(() -> onHandOff(arrival, handOff, from)));
            }
        });
    }

    private void onEvicted() throws IOException {
        answer.fail(new BraidException(
                ErrorCode.OVERLOADED,
                "This node is short of memory for its readers, and this one had waited longest. Resume from your last cursor.",
                RESUME_AFTER_MILLIS));
    }

    private void onPatienceSpent() throws IOException {
        if (query.format() == Query.Format.PAGE || (place != null && place.handOff() != null)) {
            end(false);
        }
    }

    private boolean isFull() {
        int bytes = query.format() == Query.Format.PAGE ? answer.bytes() : 0;
        return count >= query.limit() || bytes >= PAGE_BYTES || (bytes >= CROWDED_PAGE_BYTES && budget.isCrowded());
    }

    private void withCursor(Exchange.Next<Cursor> send) throws IOException {
        if (place != null && exchange.isWritable()) {
            send.take(place.cursor());
        }
    }

    private void end(boolean finished) throws IOException {
        if (place != null && !exchange.hasEnded()) {
            answer.end(finished ? new Place(place.cursor(), true, null, null) : place);
        }
    }

    private void after(long micros, Exchange.Step step) {
        exchange.onEnd(loop.schedule(micros, () -> exchange.attempt(step))::cancel);
    }
}
