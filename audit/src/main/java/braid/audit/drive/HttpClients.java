package braid.audit.drive;

import braid.audit.drive.Scene.Bookmark;
import braid.audit.drive.Scene.Write;
import braid.audit.record.Event;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Refused;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Writers and readers that use plain HTTP, and send each request to a random node. */
final class HttpClients {
    static final ObjectMapper JSON = new ObjectMapper();
    /** Longer than the door retries by itself, so that its refusals are seen. */
    private static final Duration PATIENT = Duration.ofSeconds(12);

    private final Scene scene;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(1))
            .build();

    HttpClients(Scene scene) {
        this.scene = scene;
    }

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
            JsonNode answer = call(random, path + "/changes?writer=" + writer + "&number=" + number, body.toString());
            for (int i = 0; i < writes.size(); i++) {
                JsonNode saved = answer.required("changes").required(i);
                scene.acknowledged(
                        writes.get(i),
                        saved.required("partition").asInt(),
                        saved.required("sequence").asLong());
            }
            Scene.sleep(30);
        }
    }

    void follow(Random random) throws IOException, InterruptedException {
        String name = scene.open("http-whole", Role.FOLLOWER);
        String cursor = "earliest";
        while (scene.reading) {
            JsonNode page = call(random, changes(Stream.WHOLE) + "wait=1s&limit=10000&from=" + cursor, null);
            cursor = record(name, Stream.WHOLE, page);
            scene.keep(Stream.WHOLE, cursor);
            Scene.sleep(30);
        }
    }

    /** Reads a stream for a group. Every page is committed before the next is asked for, so none may come twice. */
    void work(String name, int number, Random random) throws IOException, InterruptedException {
        Scene.await(Duration.ofDays(1), () -> scene.streamsEver.get() > number);
        Stream stream = new Stream(false, number);
        String group = scene.feed + "-" + name;
        while (scene.reading) {
            JsonNode page = call(random, changes(stream) + "wait=1s&limit=10000&group=" + group, null);
            ObjectNode commit = JSON.createObjectNode().put("feed", scene.feed);
            commit.put("cursor", record(name, stream, page));
            call(random, "/v1/groups/" + group + "/checkpoints", commit.toString());
            Scene.sleep(100);
        }
    }

    /** Reads a little: from some reader's cursor until now, or from latest. */
    void sample(Random random) throws IOException, InterruptedException {
        while (scene.writing) {
            Bookmark mark = scene.anyBookmark(random);
            boolean latest = random.nextInt(3) == 0;
            String path = changes(mark.stream()) + "limit=500&";
            String node = scene.anyNode(random).http();
            long askedAt = scene.now();
            JsonNode page = attempt(node, path + "wait=0s&from=" + (latest ? "latest" : mark.cursor()), null, PATIENT);
            if (page != null) {
                String name = scene.openShort("http@" + node, askedAt, latest ? null : mark.cursor());
                String cursor = record(name, mark.stream(), page);
                if (page.required("finished").asBoolean()) {
                    scene.recorder.add(new Finished(name, mark.stream()));
                }
                JsonNode resume = page.at("/hand_off/resume");
                record(name, mark.stream(), call(random, path + "wait=1s&from=" + resume.asText(cursor), null));
            }
            Scene.sleep(100);
        }
    }

    private String changes(Stream stream) {
        String path = "/v1/feeds/" + scene.feed + "/changes?";
        return stream.equals(Stream.WHOLE) ? path : path + "stream=" + stream.number() + "&";
    }

    /** Returns the page's cursor. */
    private String record(String reader, Stream stream, JsonNode page) {
        long at = scene.now();
        for (JsonNode change : page.required("changes")) {
            scene.got(new Got(
                    at,
                    reader,
                    stream,
                    Scene.content(
                            change.required("headers").required(Scene.ID_HEADER).asText(),
                            change.required("table").asText(),
                            change.required("key").asText(),
                            change.required("value").textValue()),
                    change.required("partition").asInt(),
                    change.required("sequence").asLong(),
                    change.required("cursor").asText(),
                    Event.UNKNOWN));
        }
        String cursor = page.required("cursor").asText();
        scene.reached(reader, stream, cursor);
        return cursor;
    }

    /** Repeats a request, which is a POST if it has a body, until some node accepts it. */
    private JsonNode call(Random random, String path, @Nullable String body) throws IOException, InterruptedException {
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
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + node + path));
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
        JsonNode error = answer.required("error");
        if (!error.path("retryable").asBoolean()) {
            throw new IOException(node + path + " gave " + response.statusCode() + " " + error);
        }
        boolean hasHeader = response.headers().firstValue("Retry-After").isPresent();
        scene.recorder.add(new Refused(
                scene.now(),
                node + path,
                error.path("code").asText(),
                hasHeader && (response.statusCode() == 503 || response.statusCode() == 429),
                error.path("retry_after_ms").asLong(),
                error.path("message").asText()));
        return null;
    }
}
