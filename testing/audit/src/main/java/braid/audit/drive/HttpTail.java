package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.audit.record.Event.Stream;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Follows a whole feed in long HTTP answers. When one ends, breaks or falls silent, it goes on at a random node. */
final class HttpTail {
    enum Format {
        LINES,
        /** Resumes as a browser does: with the same address, and the last event's id in a header. */
        EVENTS;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final String START = "earliest";

    private final Scene scene;
    private final Format format;
    private final String name;
    private final String path;
    /** Takes each change, and each object that has only a new cursor. */
    private final BiConsumer<JsonNode, String> consumer;

    private String cursor = START;

    private HttpTail(Scene scene, Format format, String feed, int limit, BiConsumer<JsonNode, String> consumer) {
        this.scene = scene;
        this.format = format;
        this.name = "http-" + format + " of " + feed;
        this.path = "/v1/feeds/" + feed + "/changes?limit=" + limit + "&format=" + format;
        this.consumer = consumer;
    }

    /** Follows the run's feed. */
    static void follow(Scene scene, String reader, Format format, Random random) throws IOException {
        HttpTail tail = new HttpTail(scene, format, scene.feed, 3_000, (object, cursor) -> {
            if (object.has("key")) {
                HttpClients.recordChange(scene, reader, Stream.WHOLE, object);
            } else {
                scene.reached(reader, Stream.WHOLE, cursor);
            }
        });
        tail.follow(() -> scene.reading, random);
    }

    /** Reads a table from its start, while more is to come. */
    static void tally(Scene scene, String table, KeyOrderChecksum tally, BooleanSupplier more, Random random)
            throws IOException {
        HttpTail tail = new HttpTail(scene, Format.LINES, table, 100_000, (object, cursor) -> {
            if (object.has("key")) {
                tally.add(
                        object.required("key").asText(),
                        object.required("value").asText());
            }
        });
        tail.follow(more, random);
    }

    private void follow(BooleanSupplier more, Random random) throws IOException {
        while (more.getAsBoolean()) {
            HttpURLConnection connection = open(scene.anyNode(random).http());
            try {
                read(connection, more);
            } catch (JsonProcessingException malformed) {
                throw malformed;
            } catch (IOException unreachable) {
                Scene.sleep(50);
            } finally {
                connection.disconnect();
            }
        }
    }

    private HttpURLConnection open(String node) throws IOException {
        if (format == Format.LINES) {
            return scene.login.open(node, path + "&progress=true&from=" + cursor);
        }
        HttpURLConnection connection = scene.login.open(node, path + "&from=" + START);
        if (!cursor.equals(START)) {
            connection.setRequestProperty("Last-Event-ID", cursor);
        }
        return connection;
    }

    private void read(HttpURLConnection connection, BooleanSupplier more) throws IOException {
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
            // A browser gives up for good on any other status.
            boolean wellFormed = format == Format.LINES && connection.getHeaderField("Retry-After") != null;
            HttpClients.recordRefusal(scene, name, HttpClients.JSON.readTree(connection.getErrorStream()), wellFormed);
            return;
        }
        BufferedReader lines = new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
        Map<String, String> fields = new HashMap<>();
        for (String line = lines.readLine(); line != null && more.getAsBoolean(); line = lines.readLine()) {
            if (format == Format.LINES) {
                JsonNode object = HttpClients.JSON.readTree(line);
                accept(object, object.path("cursor").asText(cursor));
            } else if (line.isEmpty()) {
                accept(HttpClients.JSON.readTree(fields.getOrDefault("data", "{}")), fields.getOrDefault("id", cursor));
                fields.clear();
            } else {
                int colon = line.indexOf(':');
                fields.put(line.substring(0, colon), line.substring(colon + 1).strip());
            }
        }
    }

    private void accept(JsonNode object, String next) {
        if (object.has("error")) {
            HttpClients.recordRefusal(scene, name, object, true);
        } else if (object.has("key") || !next.equals(cursor)) {
            consumer.accept(object, next);
        }
        cursor = next;
    }
}
