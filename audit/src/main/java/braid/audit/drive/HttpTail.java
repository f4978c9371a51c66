package braid.audit.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.audit.record.Event.Role;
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

/** Follows the whole feed in long HTTP answers. When one ends, breaks or falls silent, it goes on at a random node. */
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
    private String cursor = START;

    HttpTail(Scene scene, Format format) {
        this.scene = scene;
        this.format = format;
        this.name = scene.open("http-" + format, Role.FOLLOWER);
    }

    void follow(Random random) throws IOException {
        while (scene.reading) {
            HttpURLConnection connection = open(scene.anyNode(random).http());
            try {
                read(connection);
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
        String path = "/v1/feeds/" + scene.feed + "/changes?limit=3000&format=" + format;
        if (format == Format.LINES) {
            return scene.login.open(node, path + "&progress=true&from=" + cursor);
        }
        HttpURLConnection connection = scene.login.open(node, path + "&from=" + START);
        if (!cursor.equals(START)) {
            connection.setRequestProperty("Last-Event-ID", cursor);
        }
        return connection;
    }

    private void read(HttpURLConnection connection) throws IOException {
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
            // A browser gives up for good on any other status.
            boolean wellFormed = format == Format.LINES && connection.getHeaderField("Retry-After") != null;
            HttpClients.recordRefusal(scene, name, HttpClients.JSON.readTree(connection.getErrorStream()), wellFormed);
            return;
        }
        BufferedReader lines = new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
        Map<String, String> fields = new HashMap<>();
        for (String line = lines.readLine(); line != null && scene.reading; line = lines.readLine()) {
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
        } else if (object.has("key")) {
            HttpClients.recordChange(scene, name, Stream.WHOLE, object);
        } else if (!next.equals(cursor)) {
            scene.reached(name, Stream.WHOLE, next);
        }
        cursor = next;
    }
}
