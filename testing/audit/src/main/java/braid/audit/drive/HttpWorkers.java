package braid.audit.drive;

import braid.audit.record.Event.Committed;
import braid.audit.record.Event.Paged;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import braid.model.Cursor;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/** A group of HTTP workers. Each one in the end leaves, crashes, or sits on a page until it has lost its streams. */
final class HttpWorkers {
    private static final String NAME = "http-workers";
    private static final int SESSION_MILLIS = 3_000;
    /** Long enough for the session to end, and for another worker to get a page of the same streams. */
    private static final int STALL_MILLIS = 2 * SESSION_MILLIS;

    private enum Ending {
        STALL,
        CRASH,
        LEAVE
    }

    private final Scene scene;
    private final HttpClients http;
    private final String group;

    private HttpWorkers(Scene scene, HttpClients http) {
        this.scene = scene;
        this.http = http;
        this.group = scene.feed + "-" + NAME;
    }

    static void start(Scene scene, HttpClients http) {
        HttpWorkers workers = new HttpWorkers(scene, http);
        scene.spawnReader(NAME, Role.GROUP, 3, (reader, thread, random) -> workers.work(thread, random));
    }

    /** Runs one worker after another. */
    private void work(int thread, Random random) throws IOException, InterruptedException {
        Map<String, String> join = Map.of("feed", scene.feed, "from", "earliest", "session", SESSION_MILLIS + "ms");
        for (int turn = thread; scene.isReading(NAME); turn++) {
            String worker = http.post(path("workers"), join).required("worker").asText();
            try {
                process(worker, Ending.values()[turn % Ending.values().length], random);
            } catch (FinalError error) {
                if (!error.code.equals("FENCED")) {
                    throw error;
                }
            }
        }
    }

    private void process(String worker, Ending ending, Random random) throws IOException, InterruptedException {
        long end = scene.now() + 4_000 + random.nextInt(8_000);
        while (scene.isReading(NAME) && (scene.now() < end || !scene.writing)) {
            commit(read(worker, random), random);
            Scene.sleep(100);
        }
        if (!scene.writing) {
            return;
        }
        JsonNode last = read(worker, random);
        scene.httpGroupsBehindAt = scene.now() + SESSION_MILLIS;
        switch (ending) {
            case STALL -> {
                Scene.sleep(STALL_MILLIS);
                commit(last, random);
            }
            case LEAVE -> http.delete(path("workers?worker=" + worker));
            case CRASH -> {}
        }
    }

    /** Records a page, and returns what commits it. */
    private JsonNode read(String worker, Random random) throws IOException, InterruptedException {
        long askedAt = scene.now();
        String query = "wait=1s&limit=10000&group=" + group + "&worker=" + worker;
        JsonNode page = http.call(random, "/v1/feeds/" + scene.feed + "/changes?" + query, null);
        Map<Integer, String> firstCursors = new HashMap<>();
        for (JsonNode change : page.required("changes")) {
            String cursor = change.required("cursor").asText();
            int stream = Cursor.parse(cursor).stream();
            firstCursors.putIfAbsent(stream, cursor);
            HttpClients.recordChange(scene, NAME, Stream.ofFeed(stream), change);
        }
        JsonNode commit = page.required("commit");
        for (JsonNode held : commit.required("streams")) {
            int stream = held.required("stream").asInt();
            scene.recorder.add(new Paged(
                    askedAt, scene.now(), worker, stream, epochOf(held), firstCursors.getOrDefault(stream, "")));
        }
        return commit;
    }

    private void commit(JsonNode commit, Random random) throws IOException, InterruptedException {
        long askedAt = scene.now();
        boolean accepted = false;
        try {
            http.call(random, path("checkpoints"), commit.toString());
            accepted = true;
        } finally {
            for (JsonNode held : commit.required("streams")) {
                scene.recorder.add(new Committed(
                        askedAt,
                        scene.now(),
                        held.required("stream").asInt(),
                        epochOf(held),
                        held.required("cursor").asText(),
                        accepted));
            }
        }
    }

    private static long epochOf(JsonNode held) {
        return Long.parseLong(held.required("epoch").asText());
    }

    private String path(String rest) {
        return "/v1/groups/" + group + "/" + rest;
    }
}
