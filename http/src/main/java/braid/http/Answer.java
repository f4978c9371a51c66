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
    final Exchange exchange;
    final Buffer buffer = new Buffer();
    final ChangeWriter writer = new ChangeWriter(buffer);
    final JsonGenerator json = writer.generator();

    private Answer(Exchange exchange) throws IOException {
        this.exchange = exchange;
    }

    static Answer in(Query query, Exchange exchange) throws IOException {
        return switch (query.format()) {
            case PAGE -> new Page(exchange);
            case LINES -> new Lines(exchange, query.progress());
            case EVENTS -> new Events(exchange);
        };
    }

    abstract void change(Scan change, int stream, Cursor cursor) throws IOException;

    /** Says that all up to a cursor has been given, and sends what a stream has gathered. */
    abstract void progress(Cursor cursor) throws IOException;

    abstract void end(Place place) throws IOException;

    abstract void fail(BraidException refusal) throws IOException;

    final int bytes() {
        return buffer.size() + json.getOutputBuffered();
    }

    final void send(Query.Format format) throws IOException {
        json.flush();
        exchange.send(format.type, buffer.view());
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

        Lines(Exchange exchange, boolean showsProgress) throws IOException {
            super(exchange);
            this.showsProgress = showsProgress;
        }

        @Override
        void change(Scan change, int stream, Cursor cursor) throws IOException {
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
            json.writeRaw("retry: 1000\n\n");
        }

        @Override
        void change(Scan change, int stream, Cursor cursor) throws IOException {
            String id = cursor.toString();
            json.writeRaw("id: " + id + "\ndata: ");
            writer.write(change, stream, id);
            json.writeRaw("\n\n");
        }

        /** An id with no data raises no event, but moves the place at which the browser would resume. */
        @Override
        void progress(Cursor cursor) throws IOException {
            json.writeRaw("id: " + cursor + "\n\n");
            send(Query.Format.EVENTS);
        }

        @Override
        void end(Place place) throws IOException {
            json.writeRaw("id: " + place.cursor() + "\nevent: " + (place.handOff() == null ? "end" : "hand_off")
                    + "\ndata: ");
            writePlaceObject(place);
            json.writeRaw("\n\n");
            send(Query.Format.EVENTS);
            exchange.finish();
        }

        /** A browser gives up for good on any status but 200, so that is what passing trouble gets. */
        @Override
        void fail(BraidException refusal) throws IOException {
            if (exchange.isStreaming() || refusal.isRetryable()) {
                json.writeRaw("event: failure\ndata: " + Refusals.json(refusal) + "\n\n");
                send(Query.Format.EVENTS);
                exchange.finish();
            } else {
                exchange.fail(refusal);
            }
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
