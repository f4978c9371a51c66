package braid.http;

import braid.client.Scan;
import braid.json.ChangeWriter;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** The three forms in which changes are sent. Each wraps the same JSON of a change. */
abstract sealed class Answer {
    /** Tells an EventSource to come back a second after its answer ends. */
    static final String RETRY = "retry: 1000\n\n";

    final Exchange exchange;
    final Buffer buffer = new Buffer();
    final ChangeWriter writer = new ChangeWriter(buffer);
    final JsonGenerator json = writer.generator();

    private Answer(Exchange exchange) throws IOException {
        this.exchange = exchange;
    }

    static Answer in(Query query, Exchange exchange) throws IOException {
        if (exchange.isHead()) {
            return new HeadersOnly(exchange, query.format());
        }
        return switch (query.format()) {
            case PAGE -> new Page(exchange);
            case LINES -> new Lines(exchange, query);
            case EVENTS -> new Events(exchange);
        };
    }

    abstract void change(Scan change, int stream, Cursor cursor) throws IOException;

    /** Says that all up to a cursor has been given, and sends what a stream has gathered. */
    abstract void progress(Cursor cursor) throws IOException;

    /** Sends something now and then, since proxies cut a connection that is silent for a minute. */
    void heartbeat(Cursor cursor) throws IOException {
        progress(cursor);
    }

    abstract void end(Place place) throws IOException;

    abstract void fail(BraidException refusal) throws IOException;

    final int bytes() {
        return buffer.size() + json.getOutputBuffered();
    }

    final void send(Query.Format format) throws IOException {
        json.flush();
        exchange.send(format.contentType(), buffer.view());
        buffer.clear();
    }

    final void writePlaceObject(Place place) throws IOException {
        json.writeStartObject();
        place.writeFields(json);
        json.writeEndObject();
    }

    /** One JSON document, for a long poll. */
    private static final class Page extends Answer {
        Page(Exchange exchange) throws IOException {
            super(exchange);
            json.writeStartObject();
            json.writeArrayFieldStart("changes");
        }

        @Override
        void change(Scan change, int stream, Cursor cursor) throws IOException {
            writer.write(change, stream, cursor.toString());
        }

        @Override
        void progress(Cursor cursor) {}

        @Override
        void end(Place place) throws IOException {
            json.writeEndArray();
            place.writeFields(json);
            json.writeEndObject();
            json.writeRaw('\n');
            json.flush();
            exchange.reply(HttpResponseStatus.OK, Exchange.JSON, buffer.toByteArray());
        }

        @Override
        void fail(BraidException refusal) {
            exchange.fail(refusal);
        }
    }

    /** A line for each change, as {@code tail --json} prints. */
    private static final class Lines extends Answer {
        private final boolean showsProgress;
        private final boolean mayEndWithoutALine;
        private boolean quiet = true;

        Lines(Exchange exchange, Query query) throws IOException {
            super(exchange);
            this.showsProgress = query.progress();
            this.mayEndWithoutALine = query.untilNow();
        }

        /** A reader may take every line for a change, but JSON allows a space before the next one. */
        @Override
        void heartbeat(Cursor cursor) throws IOException {
            if (quiet && !showsProgress && !mayEndWithoutALine) {
                json.writeRaw(' ');
            }
            quiet = true;
            progress(cursor);
        }

        @Override
        void change(Scan change, int stream, Cursor cursor) throws IOException {
            quiet = false;
            writer.write(change, stream, cursor.toString());
            json.writeRaw('\n');
        }

        @Override
        void progress(Cursor cursor) throws IOException {
            sendWithPlace(Place.at(cursor));
        }

        @Override
        void end(Place place) throws IOException {
            sendWithPlace(place);
            exchange.finish();
        }

        @Override
        void fail(BraidException refusal) throws IOException {
            if (exchange.isStreaming()) {
                json.writeRaw(Refusals.json(refusal) + "\n");
                send(Query.Format.LINES);
            }
            exchange.fail(refusal);
        }

        private void sendWithPlace(Place place) throws IOException {
            if (showsProgress || place.handOff() != null) {
                writePlaceObject(place);
                json.writeRaw('\n');
            }
            send(Query.Format.LINES);
        }
    }

    /** Server-sent events whose ids are cursors, so that a browser resumes by itself. */
    private static final class Events extends Answer {
        Events(Exchange exchange) throws IOException {
            super(exchange);
            json.writeRaw(RETRY);
        }

        @Override
        void change(Scan change, int stream, Cursor cursor) throws IOException {
            String id = cursor.toString();
            json.writeRaw("id: " + id + "\ndata: ");
            writer.write(change, stream, id);
            json.writeRaw("\n\n");
        }

        /** A bare id would do for a browser, but npm's eventsource forgets an id that has no data. */
        @Override
        void progress(Cursor cursor) throws IOException {
            sendPlace("progress", Place.at(cursor));
        }

        @Override
        void end(Place place) throws IOException {
            sendPlace(place.handOff() == null ? "end" : "hand_off", place);
            exchange.finish();
        }

        @Override
        void fail(BraidException refusal) throws IOException {
            if (exchange.isStreaming()) {
                json.writeRaw(Refusals.event(refusal));
                send(Query.Format.EVENTS);
                exchange.finish();
            } else {
                exchange.fail(refusal);
            }
        }

        private void sendPlace(String event, Place place) throws IOException {
            json.writeRaw("id: " + place.cursor() + "\nevent: " + event + "\ndata: ");
            writePlaceObject(place);
            json.writeRaw("\n\n");
            send(Query.Format.EVENTS);
        }
    }

    /** The answer to HEAD, which ends as soon as the status of the read is known. */
    private static final class HeadersOnly extends Answer {
        private final Query.Format format;

        HeadersOnly(Exchange exchange, Query.Format format) throws IOException {
            super(exchange);
            this.format = format;
        }

        @Override
        void change(Scan change, int stream, Cursor cursor) {}

        @Override
        void progress(Cursor cursor) throws IOException {
            send(format);
            exchange.finish();
        }

        @Override
        void end(Place place) throws IOException {
            progress(place.cursor());
        }

        @Override
        void fail(BraidException refusal) {
            exchange.fail(refusal);
        }
    }

    private static final class Buffer extends ByteArrayOutputStream {
        private static final int KEPT_BYTES = 256 << 10;

        Bytes view() {
            return new Bytes(buf, 0, count);
        }

        /** Empties it, and gives up the room that a large change took. */
        void clear() {
            reset();
            if (buf.length > KEPT_BYTES) {
                buf = new byte[KEPT_BYTES];
            }
        }
    }
}
