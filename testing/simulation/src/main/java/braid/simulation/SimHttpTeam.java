package braid.simulation;

import static braid.model.Invariants.check;

import braid.group.GroupRouter;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.simulation.check.TeamLog;
import braid.simulation.check.TeamLosses;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A group that reads a feed from its start over HTTP: as workers that share its streams, or as one program that follows
 * the whole feed. Beside each key's order, it checks that nothing committed comes again, and that no commit passes under an
 * epoch which another worker has seen replaced. A team's only worker must have everything when it is told that it has finished.
 */
final class SimHttpTeam {
    private static final String GROUP = "/v1/groups/http-team";

    private final SimCluster cluster;
    private final RandomGenerator random;
    private final Feed feed;
    private final boolean whole;
    private final List<SimHost> clients;
    private final TeamLog log;
    private final TeamLosses losses;
    private final List<Worker> workers = new ArrayList<>();
    private final Set<Write> processed = new HashSet<>();
    private final Set<Write> committedWrites = new HashSet<>();
    private final Map<Integer, Cursor> committed = new HashMap<>();
    private final Map<Integer, Long> epochs = new HashMap<>();
    private int workersHired;

    /** Starts the workers, or with none the one program, and keeps their machines in {@code clients}. */
    SimHttpTeam(SimCluster cluster, Feed feed, int size, List<SimHost> clients) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.feed = feed;
        this.whole = size == 0;
        this.clients = clients;
        this.losses = new TeamLosses(cluster.history, GroupRouter.shardOf("http-team", cluster.plan.shards()));
        this.log = cluster.history.team("http-team", feed.id()).with(losses);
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
        return !losses.isOwedANotice()
                && (log.hasStopped() || unprocessed().findAny().isEmpty());
    }

    private Stream<Write> unprocessed() {
        return cluster.history.writes().stream()
                .filter(write -> TeamLog.isDue(write)
                        && !processed.contains(write)
                        && feed.tables().contains(write.table()));
    }

    private boolean mayHaveExpired() {
        return cluster.prunedThrough(feed.id()) > 0
                || !committedWrites.containsAll(cluster.history.writes().subList(0, cluster.trimmableWrites()));
    }

    /** The earliest change would pass over what is trimmed before the first worker has joined. */
    private String start() {
        return cluster.plan.trims() ? Instant.EPOCH.toString() : "earliest";
    }

    @Override
    public String toString() {
        return "an HTTP team of " + (whole ? "the whole feed" : workers.size() + " workers") + " at " + committed
                + (losses.isOwedANotice() ? ", which lacks notice of a loss" : "");
    }

    private final class Worker {
        final SimHttp http = new SimHttp(cluster, "http-worker");
        boolean leaving;
        boolean slow;
        private String id = "";
        private int joins;

        Worker() {
            workersHired++;
            clients.add(http.host);
            http.later(whole ? this::read : this::join);
        }

        private void join() {
            joins++;
            http.call(
                    "POST " + GROUP + "/workers",
                    "{\"feed\":\"%s\",\"session\":\"2s\",\"from\":\"%s\"}".formatted(feed.name(), start()),
                    made -> {
                        if (!isRefused(made)) {
                            id = made.required("worker").asText();
                            read();
                        }
                    });
        }

        private void read() {
            if (leaving) {
                http.attempt("DELETE " + GROUP + "/workers?worker=" + id, "", left -> http.host.kill());
                return;
            }
            String own = whole ? "from=" + start() : "worker=" + id;
            read("GET /v1/feeds/" + feed.name() + "/changes?" + own + "&", "", page -> List.of());
        }

        /** {@code onPage} gives the cursors that this request has committed, which its page must honour too. */
        private void read(String route, String body, Function<JsonNode, List<Cursor>> onPage) {
            Map<Integer, Cursor> committedBefore = new HashMap<>(committed);
            String request = "%sgroup=http-team&wait=2s&limit=%s%s"
                    .formatted(
                            route,
                            cluster.pick(List.of(20, 1000)),
                            whole ? "" : "&until_now=" + (random.nextInt(4) == 0));
            List<Write> dueAlone = workersHired == 1 && !whole ? unprocessed().toList() : List.of();
            http.call(request, body, page -> {
                if (isRefused(page)) {
                    return;
                }
                onPage.apply(page).forEach(at -> committedBefore.put(at.stream(), at));
                // A second worker may have joined while the request was on its way.
                List<Write> due = workersHired == 1 ? dueAlone : List.of();
                page.at("/commit/streams").forEach(held -> epochs.merge(streamOf(held), epochOf(held), Math::max));
                long micros = random.nextLong(slow ? 5_000_000 : 60_000);
                slow = false;
                http.host.loop().schedule(micros, () -> {
                    page.required("changes").forEach(change -> process(change, committedBefore));
                    check(
                            !page.required("finished").asBoolean()
                                    || cluster.history.loss() != null
                                    || processed.containsAll(due),
                            "A worker was told that it had finished, and lacks a change",
                            page);
                    commit(page);
                });
            });
        }

        private void process(JsonNode change, Map<Integer, Cursor> committedBefore) {
            Cursor cursor = SimHttp.cursorOf(change);
            Cursor checkpoint = committedBefore.get(cursor.stream());
            check(
                    checkpoint == null || checkpoint.compareTo(cursor) < 0 || losses.mayHaveLostCheckpoints(),
                    "A committed change came again",
                    change);
            Write write = http.identify(change);
            processed.add(write);
            log.onProcessed(write, cursor.position());
            int joinsThen = joins;
            // The reader of the whole feed keeps nothing by which it could show a rollback.
            BooleanSupplier isGone = () -> whole || !workers.contains(this) || joins != joinsThen;
            losses.onProcessed(write, cursor.position(), isGone, this);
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
            Supplier<List<Cursor>> onSaved = () -> {
                check(
                        !outdated || losses.mayHaveLostCheckpoints(),
                        "A worker committed a stream that another had been given",
                        body);
                page.required("changes").forEach(change -> committedWrites.add(http.identify(change)));
                List<Cursor> saved = places.stream().map(SimHttp::cursorOf).toList();
                saved.forEach(at -> committed.merge(at.stream(), at, (old, now) -> old.compareTo(now) < 0 ? now : old));
                return saved;
            };
            if (!whole && !leaving && random.nextBoolean()) {
                read("POST /v1/feeds/" + feed.name() + "/pages?", body, next -> {
                    id = next.at("/commit/worker").asText();
                    return next.required("committed").asBoolean() ? onSaved.get() : List.of();
                });
                return;
            }
            http.call("POST " + GROUP + "/checkpoints", body, answer -> {
                if (whole && losses.wasRolledBack() && SimHttp.errorIn(answer) == ErrorCode.NOT_FOUND) {
                    read(); // The snapshot has the page's changes, but not the group.
                } else if (!isRefused(answer)) {
                    id = whole ? id : answer.required("worker").asText();
                    var unused = onSaved.get();
                    read();
                }
            });
        }

        /** A fenced worker joins anew. One that is refused otherwise stops, and must have a reason. */
        private boolean isRefused(JsonNode answer) {
            losses.onAnswered(this);
            ErrorCode error = SimHttp.errorIn(answer);
            if (error == ErrorCode.CURSOR_UNSAFE) {
                losses.onTold();
                log.onStopped();
            } else if (error == ErrorCode.CURSOR_EXPIRED) {
                check(mayHaveExpired(), "A checkpoint expired, though all that is old enough was committed", answer);
                log.onStopped();
            } else if (error != null) {
                check(error == ErrorCode.FENCED && !whole, "A good worker was refused for good", answer);
                id = "";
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
