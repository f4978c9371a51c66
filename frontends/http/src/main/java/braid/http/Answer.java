package braid.http;

import braid.json.Json;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Dates;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The three forms in which changes are sent: what goes around and between their {@link JsonPageCache}. */
abstract sealed class Answer {
    /** Tells an EventSource to come back a second after its answer ends. */
    static final String RETRY = "retry: 1000\n\n";

    final Exchange exchange;
    final Query query;
    private final List<SharedText> unsent = new ArrayList<>();
    private int unsentBytes;
    private Supplier<Dates> dates = () -> Dates.NONE;
    private long changes;
    private boolean withinExcerpt;
    private @Nullable Cursor given;

    private Answer(Exchange exchange, Query query) {
        this.exchange = exchange;
        this.query = query;
    }

    static Answer in(Query query, Exchange exchange) {
        return switch (query.format()) {
            case PAGE -> new Page(exchange, query);
            case LINES -> new Lines(exchange, query);
            case EVENTS -> new Events(exchange, query);
        };
    }

    /** Adds an excerpt, or the last part of one. */
    final void add(JsonPageCache.Excerpt excerpt) {
        addPart(excerpt.text());
        withinExcerpt = false;
        changes += excerpt.changes();
        given = excerpt.last();
    }

    /** Sends a part of an excerpt. Nothing but its other parts may follow. */
    final void sendPart(SharedText text) throws IOException {
        addPart(text);
        withinExcerpt = true;
        send(false);
    }

    final boolean isWithinExcerpt() {
        return withinExcerpt;
    }

    private void addPart(SharedText text) {
        if (!withinExcerpt && changes > 0 && query.isPage()) {
            add(SharedText.of(","));
        }
        add(text);
    }

    /** Says that all up to a place has been given, and sends what a stream has gathered. */
    abstract void progress(ReadPosition place) throws IOException;

    /** Sends something now and then, since proxies cut a connection that is silent for a minute. */
    void heartbeat(ReadPosition place) throws IOException {
        progress(place);
    }

    abstract void end(ReadPosition place, boolean finished) throws IOException;

    abstract void fail(BraidException refusal) throws IOException;

    /** Says where the times of places come from. */
    final void dateBy(Supplier<Dates> source) {
        dates = source;
    }

    final ReadPosition.View viewOf(ReadPosition place, boolean finished) {
        return place.view(finished, dates.get(), exchange.trimmedThrough());
    }

    final long changes() {
        return changes;
    }

    /** Returns the last cursor of a change or of progress in the answer. The read may have come further. */
    final @Nullable Cursor lastCursor() {
        return given;
    }

    final ReadPosition.View progressTo(ReadPosition place) {
        given = place.cursor();
        return viewOf(new ReadPosition(place.cursor(), null, null, place.endsSnapshot()), false);
    }

    final int unsentBytes() {
        return unsentBytes;
    }

    final void add(SharedText text) {
        unsent.add(text);
        unsentBytes += text.plain.length;
    }

    /** The answer to HEAD ends as soon as the status of the read is known. */
    final void send(boolean last) throws IOException {
        exchange.send(query.format().contentType(), unsent, last || exchange.isHead());
        unsent.clear();
        unsentBytes = 0;
    }

    /** One JSON document, for a long poll. */
    static final class Page extends Answer {
        private Page(Exchange exchange, Query query) {
            super(exchange, query);
            add(SharedText.of("{\"changes\":["));
        }

        @Override
        void progress(ReadPosition place) throws IOException {
            if (exchange.isHead()) {
                end(place, false);
            }
        }

        @Override
        void end(ReadPosition place, boolean finished) throws IOException {
            endWith(viewOf(place, finished));
        }

        /** Sends the page, with the fields of a record after its changes. */
        void endWith(Record fields) throws IOException {
            add(SharedText.of("]," + Json.write(fields).substring(1) + "\n"));
            send(true);
        }

        @Override
        void fail(BraidException refusal) {
            exchange.fail(refusal);
        }
    }

    /** A line for each change, as {@code tail --json} prints. */
    private static final class Lines extends Answer {
        private long changesAtHeartbeat;

        Lines(Exchange exchange, Query query) {
            super(exchange, query);
        }

        /** A reader may take every line for a change, but JSON allows a space before the next one. */
        @Override
        void heartbeat(ReadPosition place) throws IOException {
            if (changes() == changesAtHeartbeat && !query.progress() && !query.untilNow()) {
                add(SharedText.of(" "));
            }
            changesAtHeartbeat = changes();
            progress(place);
        }

        @Override
        void progress(ReadPosition place) throws IOException {
            if (query.progress()) {
                add(SharedText.of(Json.write(progressTo(place)) + "\n"));
            }
            send(false);
        }

        @Override
        void end(ReadPosition place, boolean finished) throws IOException {
            if (query.progress() || place.handOff() != null) {
                add(SharedText.of(Json.write(viewOf(place, finished)) + "\n"));
            }
            send(true);
        }

        @Override
        void fail(BraidException refusal) throws IOException {
            if (exchange.isStreaming() || changes() > 0) {
                add(SharedText.of(HttpErrors.json(refusal) + "\n"));
                send(false);
            }
            exchange.fail(refusal);
        }
    }

    /** Server-sent events whose ids are cursors, so that a browser resumes by itself. */
    private static final class Events extends Answer {
        Events(Exchange exchange, Query query) {
            super(exchange, query);
            add(SharedText.of(RETRY));
        }

        /** A bare id would do for a browser, but npm's eventsource forgets an id that has no data. */
        @Override
        void progress(ReadPosition place) throws IOException {
            addEvent(place.endsSnapshot() ? "snapshot_complete" : "progress", progressTo(place));
            send(false);
        }

        @Override
        void end(ReadPosition place, boolean finished) throws IOException {
            addEvent(place.handOff() == null ? "end" : "hand_off", viewOf(place, finished));
            send(true);
        }

        @Override
        void fail(BraidException refusal) throws IOException {
            if (exchange.isStreaming() || changes() > 0) {
                add(SharedText.of(HttpErrors.event(refusal)));
                send(true);
            } else {
                exchange.fail(refusal);
            }
        }

        private void addEvent(String name, ReadPosition.View place) {
            add(SharedText.of("id: " + place.cursor() + "\nevent: " + name + "\ndata: " + Json.write(place) + "\n\n"));
        }
    }
}
