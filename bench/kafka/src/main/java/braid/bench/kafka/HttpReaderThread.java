package braid.bench.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.bench.system.Assignment;
import braid.bench.system.Batch;
import braid.bench.system.Delivery;
import braid.bench.system.Receiver;
import braid.bench.system.Target;
import braid.bench.system.Write;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.util.function.ToIntBiFunction;

/** One worker that reads a whole feed as lines of JSON, in one HTTP request. */
final class HttpReaderThread implements Target.Reading {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Under which the team keeps the feed's one cursor. */
    private static final int STREAM = 0;

    private final URI changes;
    private final Receiver receiver;
    private final ToIntBiFunction<String, Integer> logOf;
    private volatile boolean closed;

    /** Takes a function from a table's name and a partition to the checker's log. */
    HttpReaderThread(
            String server,
            String feed,
            Assignment assignment,
            Receiver receiver,
            ToIntBiFunction<String, Integer> logOf) {
        byte[] cursor = assignment.cursors().get(STREAM);
        String from = cursor == null ? "earliest" : new String(cursor, UTF_8);
        this.changes = URI.create("http://%s/v1/feeds/%s/changes?format=lines&from=%s".formatted(server, feed, from));
        this.receiver = receiver;
        this.logOf = logOf;
    }

    void start() {
        Thread thread = new Thread(this::run, "http-reader");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() {
        closed = true;
    }

    private void run() {
        try (MappingIterator<JsonNode> lines =
                JSON.readerFor(JsonNode.class).readValues(changes.toURL().openStream())) {
            while (!closed) {
                Line line = new Line(lines.nextValue());
                while (!receiver.take(line)) {
                    Thread.sleep(Receiver.RETRY_MILLIS);
                }
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            receiver.onFailed(e);
        }
    }

    private final class Line implements Batch {
        private final JsonNode change;
        private boolean taken;

        Line(JsonNode change) {
            this.change = change;
        }

        @Override
        public int stream() {
            return STREAM;
        }

        @Override
        public boolean next(Delivery window) {
            if (taken) {
                return false;
            }
            taken = true;
            window.log = logOf.applyAsInt(
                    change.required("table").asText(),
                    change.required("partition").asInt());
            window.sequence = change.required("sequence").asLong();
            window.isDelete = change.required("value").isNull();
            byte[] key = bytes(change.required("key"));
            byte[] body = bytes(
                    window.isDelete ? change.required("headers").required(Write.ID_HEADER) : change.required("value"));
            window.setKey(key, 0, key.length);
            window.setBody(body, 0, body.length);
            return true;
        }

        @Override
        public byte[] cursor() {
            return bytes(change.required("cursor"));
        }

        private static byte[] bytes(JsonNode text) {
            return text.asText().getBytes(UTF_8);
        }
    }
}
