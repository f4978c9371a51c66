package braid.simulation;

import static braid.model.Invariants.check;

import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.simulation.check.TeamLog;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A group that reads a feed from its start over HTTP: as workers that share its streams, or as one program that follows
 * the whole feed. Beside each key's order, it checks that nothing committed comes again, and that no commit passes under an
 * epoch which another worker has seen replaced.
 */
final class SimHttpTeam {
    private static final String GROUP = "/v1/groups/http-team";

    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Feed feed;
    private final boolean whole;
    private final List<SimHost> clients;
    private final TeamLog log;
    private final List<Worker> workers = new ArrayList<>();
    private final Set<Write> processed = new HashSet<>();
    private final Map<Integer, Cursor> committed = new HashMap<>();
    private final Map<Integer, Long> epochs = new HashMap<>();

    /** Starts the workers, or with none the one program, and keeps their machines in {@code clients}. */
    SimHttpTeam(SimCluster cluster, Feed feed, int size, List<SimHost> clients) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.feed = feed;
        this.whole = size == 0;
        this.clients = clients;
        this.log = cluster.history.team("http-team", feed.id());
        while (workers.size() < Math.max(1, size)) {
            workers.add(new Worker());
        }
    }

    /** Replaces a worker, which crashes or leaves, or makes one take longer over a page than its session lasts. */
    void disturb() {
        int seat = random.nextInt(workers.size());
        Worker worker = workers.get(seat);
        switch (random.nextInt(3)) {
            case 0 -> worker.http.host.crash();
            case 1 -> worker.leaving = true;
            default -> {
                worker.slow = true;
                return;
            }
        }
        workers.set(seat, new Worker());
    }

    boolean isCaughtUp() {
        return cluster.history.writes().stream()
                .noneMatch(write ->
                        write.isAcknowledged() && feed.tables().contains(write.table()) && !processed.contains(write));
    }

    @Override
    public String toString() {
        return "an HTTP team of " + (whole ? "the whole feed" : workers.size() + " workers") + " at " + committed;
    }

    private final class Worker {
        final SimHttp http = new SimHttp(cluster, "http-worker");
        boolean leaving;
        boolean slow;
        private String id = "";

        Worker() {
            clients.add(http.host);
            http.later(whole ? this::read : this::join);
        }

        private void join() {
            http.call(
                    "POST " + GROUP + "/workers",
                    "{\"feed\":\"%s\",\"session\":\"2s\"}".formatted(feed.name()),
                    made -> {
                        id = made.required("worker").asText();
                        read();
                    });
        }

        private void read() {
            if (leaving) {
                http.attempt("DELETE " + GROUP + "/workers?worker=" + id, "", left -> http.host.kill());
                return;
            }
            Map<Integer, Cursor> committedBefore = Map.copyOf(committed);
            String request = "GET /v1/feeds/%s/changes?group=http-team&wait=2s&limit=%d%s"
                    .formatted(feed.name(), cluster.pick(List.of(20, 1000)), whole ? "" : "&worker=" + id);
            http.call(request, "", page -> {
                if (isFenced(page)) {
                    return;
                }
                page.at("/commit/streams").forEach(held -> epochs.merge(streamOf(held), epochOf(held), Math::max));
                long micros = random.nextLong(slow ? 5_000_000 : 60_000);
                slow = false;
                http.host.loop().schedule(micros, () -> {
                    page.required("changes").forEach(change -> process(change, committedBefore));
                    commit(page);
                });
            });
        }

        private void process(JsonNode change, Map<Integer, Cursor> committedBefore) {
            Cursor cursor = SimHttp.cursorOf(change);
            Cursor checkpoint = committedBefore.get(cursor.stream());
            check(checkpoint == null || checkpoint.compareTo(cursor) < 0, "A committed change came again", change);
            Write write = http.identify(change);
            processed.add(write);
            log.onProcessed(write);
        }

        private void commit(JsonNode page) {
            List<JsonNode> places = whole
                    ? List.of(page)
                    : page.at("/commit/streams").valueStream().toList();
            boolean outdated =
                    !whole && places.stream().anyMatch(held -> epochOf(held) < epochs.getOrDefault(streamOf(held), 0L));
            String body = whole
                    ? "{\"feed\":\"%s\",\"cursor\":\"%s\"}".formatted(feed.name(), SimHttp.cursorOf(page))
                    : page.required("commit").toString();
            http.call("POST " + GROUP + "/checkpoints", body, answer -> {
                if (!isFenced(answer)) {
                    check(!outdated, "A worker committed a stream that another had been given", body);
                    places.stream()
                            .map(SimHttp::cursorOf)
                            .forEach(at ->
                                    committed.merge(at.stream(), at, (old, now) -> old.compareTo(now) < 0 ? now : old));
                    read();
                }
            });
        }

        private boolean isFenced(JsonNode answer) {
            ErrorCode error = SimHttp.errorIn(answer);
            if (error != null) {
                check(error == ErrorCode.FENCED && !whole, "A good worker was refused for good", answer);
                join();
            }
            return error != null;
        }
    }

    private static int streamOf(JsonNode held) {
        return held.required("stream").asInt();
    }

    private static long epochOf(JsonNode held) {
        return Long.parseLong(held.required("epoch").asText());
    }
}
