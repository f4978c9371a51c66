package braid.audit.drive;

import static java.util.Objects.requireNonNull;

import braid.audit.drive.Scene.Origin;
import braid.audit.drive.Scene.Write;
import braid.audit.record.Event;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Refused;
import braid.audit.record.Event.Stream;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writers and readers that use plain HTTP, and send each request to a random node. */
final class HttpClients {
    static final ObjectMapper JSON = new ObjectMapper();
    /** Longer than the frontend retries by itself, so that its refusals are seen. */
    private static final Duration PATIENT = Duration.ofSeconds(12);

    private final Scene scene;
    private final HttpClient http;

    HttpClients(Scene scene) {
        this.scene = scene;
        this.http = scene.login.httpClient();
    }

    /** Writes as one numbered writer, until it meets a final error. */
    void write(String name, String table, Random random) throws IOException, InterruptedException {
        String path = "/v1/tables/" + table;
        String writer = call(random, path + "/writers", "").required("writer").asText();
        for (int number = 1; scene.writing; number++) {
            List<Write> writes = new ArrayList<>();
            StringBuilder body = new StringBuilder();
            for (int i = random.nextInt(10); i >= 0; i--) {
                Write write = scene.newWrite(name, table, random);
                ObjectNode line = JSON.createObjectNode().put("key", write.key());
                line.putObject("headers").put(Scene.ID_HEADER, Integer.toString(write.id()));
                body.append(write.value() == null ? line.put("op", "delete") : line.put("value", write.value()));
                body.append('\n');
                writes.add(write);
            }
            try {
                acknowledge(
                        writes,
                        call(random, path + "/changes?writer=" + writer + "&number=" + number, body.toString()));
            } catch (FinalError error) {
                writes.forEach(write -> scene.failed(write.id(), error.code));
                return;
            }
            Scene.sleep(30);
        }
    }

    private void acknowledge(List<Write> writes, JsonNode answer) {
        for (int i = 0; i < writes.size(); i++) {
            JsonNode saved = answer.required("changes").required(i);
            scene.acknowledged(
                    writes.get(i).id(),
                    saved.required("partition").asInt(),
                    saved.required("sequence").asLong());
        }
    }

    void follow(String name, Random random) throws IOException, InterruptedException {
        String cursor = "earliest";
        while (scene.reading) {
            JsonNode page = call(random, changes(Stream.WHOLE) + "wait=1s&limit=10000&from=" + cursor, null);
            cursor = record(name, Stream.WHOLE, page);
            scene.cursors.keep(
                    Stream.WHOLE,
                    cursor,
                    Instant.parse(page.required("complete_through").asText()).toEpochMilli());
            Scene.sleep(30);
        }
    }

    /** Reads a table from its start, while more is to come. */
    void tally(String table, KeyOrderChecksum tally, BooleanSupplier more, Random random)
            throws IOException, InterruptedException {
        String cursor = "earliest";
        while (more.getAsBoolean()) {
            JsonNode page = call(random, "/v1/tables/" + table + "/changes?wait=1s&limit=10000&from=" + cursor, null);
            for (JsonNode change : page.required("changes")) {
                tally.add(
                        change.required("key").asText(),
                        change.required("value").asText());
            }
            cursor = page.required("cursor").asText();
            Scene.sleep(30);
        }
    }

    /** Reads a stream for a group. Every page is committed before the next is asked for, so none may come twice. */
    void work(String name, int number, Random random) throws IOException, InterruptedException {
        Scene.await(Duration.ofDays(1), () -> scene.streamsEver.get() > number);
        work(name, Stream.ofFeed(number), random);
    }

    void work(String name, Stream stream, Random random) throws IOException, InterruptedException {
        String group = scene.feed + "-" + name;
        String cursor = "";
        while (scene.isReading(name)) {
            JsonNode page = call(random, changes(stream) + "wait=1s&limit=10000&group=" + group, null);
            ObjectNode commit = JSON.createObjectNode().put("feed", scene.feed);
            String previous = cursor;
            cursor = record(name, stream, page);
            if (page.hasNonNull("hand_off") && !cursor.equals(previous)) {
                scene.httpGroupsBehindAt = Math.max(scene.httpGroupsBehindAt, scene.now());
            }
            commit.put("cursor", cursor);
            call(random, "/v1/groups/" + group + "/checkpoints", commit.toString());
            Scene.sleep(100);
        }
    }

    /** Reads a little: from a cursor, a time or earliest until now, or from latest. */
    void sample(Stream stream, Origin origin, Random random) throws IOException, InterruptedException {
        String from = switch (origin.role()) {
            case EARLIEST -> "earliest";
            case LATEST -> "latest";
            case TIMED -> origin.time().toString();
            default -> origin.from();
        };
        String path = changes(stream) + "limit=500&";
        String node = scene.anyNode(random).http();
        ShortRead read = new ShortRead(scene, "http@" + node, stream, origin);
        read.run(() -> {
            JsonNode page = attempt(node, path + "wait=0s&from=" + from, null, PATIENT);
            if (page != null) {
                read.opened();
                String cursor = record(read.name, stream, page);
                if (page.required("finished").asBoolean()) {
                    scene.recorder.add(new Finished(read.name, stream));
                }
                String next = page.at("/hand_off/resume").asText(cursor);
                record(read.name, stream, call(random, path + "wait=1s&from=" + next, null));
            }
        });
    }

    private String changes(Stream stream) {
        return switch (stream.kind()) {
            case WHOLE -> "/v1/feeds/" + scene.feed + "/changes?";
            case STREAM -> changes(Stream.WHOLE) + "stream=" + stream.number() + "&";
            case PREFIX_FEED -> "/v1/feeds/" + scene.prefixFeed() + "/changes?";
            case PARTITION -> "/v1/tables/" + scene.tables.get(0) + "/changes?partition=" + stream.number() + "&";
            case TOPIC -> throw new IllegalArgumentException("HTTP cannot read " + stream);
        };
    }

    /** Returns the page's cursor. */
    private String record(String reader, Stream stream, JsonNode page) {
        page.required("changes").forEach(change -> recordChange(scene, reader, stream, change));
        String cursor = page.required("cursor").asText();
        scene.reached(reader, stream, cursor);
        return cursor;
    }

    static void recordChange(Scene scene, String reader, Stream stream, JsonNode change) {
        scene.got(new Got(
                scene.now(),
                reader,
                stream,
                Scene.content(
                        change.required("headers").required(Scene.ID_HEADER).asText(),
                        change.required("table").asText(),
                        change.required("key").asText(),
                        change.required("value").textValue()),
                change.required("partition").asInt(),
                change.required("sequence").asLong(),
                Instant.parse(change.required("time").asText()).toEpochMilli(),
                change.required("cursor").asText(),
                Event.UNKNOWN));
    }

    JsonNode get(String path) throws IOException, InterruptedException {
        return call(new Random(), path, null);
    }

    JsonNode get(String node, String path) throws IOException, InterruptedException {
        return requireNonNull(attempt(node, path, null, PATIENT), () -> node + path + " gave no answer");
    }

    JsonNode post(String path, Map<String, ?> body) throws IOException, InterruptedException {
        return call(new Random(), path, JSON.writeValueAsString(body));
    }

    /** Tries once, and takes any answer. */
    void delete(String path) throws InterruptedException {
        try {
            http.send(
                    scene.login
                            .request(scene.anyNode(new Random()).http(), path)
                            .timeout(Scene.TIMEOUT)
                            .DELETE()
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
        } catch (IOException unreachable) {
            // A worker that cannot leave is dropped at the end of its session.
        }
    }

    /** Repeats a request, which is a POST if it has a body, until some node accepts it. */
    JsonNode call(Random random, String path, @Nullable String body) throws IOException, InterruptedException {
        while (true) {
            JsonNode answer = attempt(scene.anyNode(random).http(), path, body, Scene.TIMEOUT);
            if (answer != null) {
                return answer;
            }
            Scene.sleep(50);
        }
    }

    /** Returns null if another attempt may succeed. */
    private @Nullable JsonNode attempt(String node, String path, @Nullable String body, Duration limit)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = scene.login.request(node, path);
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        Future<HttpResponse<String>> pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        HttpResponse<String> response;
        try {
            response = pending.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException unreachable) {
            pending.cancel(true);
            return null;
        }
        JsonNode answer = JSON.readTree(response.body());
        if (response.statusCode() / 100 == 2) {
            return answer;
        }
        boolean hasHeader = response.headers().firstValue("Retry-After").isPresent();
        recordRefusal(
                scene,
                node + path,
                answer,
                hasHeader && (response.statusCode() == 503 || response.statusCode() == 429));
        return null;
    }

    /** Throws if the refusal is final. */
    static void recordRefusal(Scene scene, String request, JsonNode answer, boolean wellFormed) {
        JsonNode error = answer.required("error");
        if (!error.path("retryable").asBoolean()) {
            throw new FinalError(error.path("code").asText(), request + " gave " + error);
        }
        scene.recorder.add(new Refused(
                scene.now(),
                request,
                error.path("code").asText(),
                wellFormed,
                error.path("retry_after_ms").asLong(),
                error.path("message").asText()));
    }
}
