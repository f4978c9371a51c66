package braid.simulation;

import static braid.model.Invariants.check;

import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.simulation.check.Reading;
import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Follows one view over HTTP, with one request after another, each in any form and from the last cursor. */
final class SimHttpReader implements SimHttp.Listener {
    /** Every cursor given so far. */
    final List<Cursor> cursors = new ArrayList<>();

    final Feed feed;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final SimHttp http;
    private final int stream;
    private final LongSupplier passedMillis;
    private final boolean untilNow;
    private final Reading reading;
    private final LongSupplier lowestClockMillis;
    private String from;
    private int status;
    private boolean closed;

    /** Starts at {@code earliest}, {@code latest}, a time or a cursor. */
    SimHttpReader(SimCluster cluster, SimHttp http, Feed feed, int stream, String from, boolean untilNow) {
        this.cluster = cluster;
        this.random = cluster.random();
        this.http = http;
        this.feed = feed;
        this.stream = stream;
        this.from = from;
        this.lowestClockMillis = cluster.times.watchClocks();
        this.passedMillis = cluster.times.watchPast(cluster.world.nowMicros());
        this.untilNow = untilNow;
        boolean isTime = from.contains(":");
        Cursor cursor = isTime || from.equals("earliest") || from.equals("latest") ? null : Cursor.parse(from);
        View view = new View(feed.id(), feed.identity(), stream, cursor != null && cursor.firstLayout());
        this.reading = cluster.history.read(http.host.name(), view);
        if (cursor != null) {
            reading.resumes(cursor);
        }
        ask();
    }

    void close() {
        if (!closed) {
            closed = true;
            reading.onAbandoned();
            http.hangUp();
        }
    }

    boolean isCaughtUp() {
        return closed || (!cursors.isEmpty() && reading.isCaughtUp(cluster.feed(feed.id())));
    }

    @Override
    public void onHead(HttpResponse head) {
        status = head.status().code();
        String start = head.headers().get("Braid-Cursor");
        // A page that has waited in vain is refused for its start, which only this header names.
        if (start != null && (status == 200 || status == 410)) {
            if (from.equals("earliest")) {
                reading.startsAtEarliest(cluster.trimmableWrites());
                reading.onTrimNotice(head.headers().contains("Braid-Trimmed-Through"));
            } else if (from.equals("latest")) {
                reading.startsAtLatest();
            } else if (from.contains(":")) {
                onStartByTime(
                        Instant.parse(from).toEpochMilli(), Cursor.parse(start).position());
            }
            onCursor(Cursor.parse(start));
        }
    }

    private void onStartByTime(long millis, Position position) {
        List<Position> dated = cluster.datings().stream()
                .flatMap(dates ->
                        Stream.concat(Stream.of(0L), dates.shifts().stream().map(Dates.Shift::leadMillis)))
                .map(lead -> Position.passed(Stamps.ofMillis(millis + lead) - 1))
                .toList();
        boolean isExact = dated.contains(position);
        // A node's own time runs on for a moment after all clocks have gone back. The operator's clock is right.
        boolean hasPassed = cluster.operatorHost.loop().wallMicros() / 1000 >= millis
                || cluster.nodes.stream().anyMatch(node -> node.highestClockMillis() >= millis);
        check(
                isExact || (hasPassed && dated.stream().anyMatch(position::isBefore)),
                "A start by time is at another time",
                this,
                position);
        cluster.times.onStart(
                millis,
                position.stamp(),
                lowestClockMillis.getAsLong(),
                write -> reading.covers(write, cluster.feed(feed.id())));
        if (!isExact || millis <= passedMillis.getAsLong()) {
            reading.startsInThePast(position, !isExact);
        } else {
            reading.startsAfter(position);
        }
    }

    @Override
    public void onLine(String line) {
        if (line.startsWith("id: ")) {
            Cursor.parse(line.substring("id: ".length()));
        } else if (!line.isEmpty() && !line.startsWith("event: ") && !line.startsWith("retry: ")) {
            onObject(SimHttp.parse(line.replaceFirst("^data: ", "")));
        }
    }

    @Override
    public void onEnd(boolean whole) {
        http.later(this::ask);
    }

    @Override
    public String toString() {
        return reading.toString();
    }

    private void ask() {
        if (!closed) {
            String part = stream >= 0
                    ? "&stream=" + stream
                    : stream == View.WHOLE_FEED ? "" : "&partition=" + View.partitionOf(stream);
            String request = "GET /v1/feeds/%s/changes?from=%s%s&until_now=%s&format=%s&progress=%s&wait=2s&limit=%d";
            String format = cluster.pick(List.of("page", "page", "lines", "events"));
            int limit = cluster.pick(List.of(random.nextInt(1, 30), 300, 100_000));
            http.send(
                    request.formatted(
                            feed.name(), from, part, untilNow, format, untilNow || random.nextBoolean(), limit),
                    "",
                    this);
        }
    }

    private void onObject(JsonNode object) {
        ErrorCode error = SimHttp.errorIn(object);
        check(status == 200 || error != null, "A refusal names no cause", object);
        if (error != null) {
            onRefused(error, object);
        } else if (object.has("op")) {
            Cursor cursor = SimHttp.cursorOf(object);
            check(stream < 0 || object.required("stream").asInt() == stream, "A change names another stream", object);
            reading.onChange(http.identify(object), cursor.position());
            keep(cursor);
        } else {
            object.path("changes").forEach(this::onObject);
            onPlace(object);
        }
    }

    private void onPlace(JsonNode place) {
        Cursor cursor = SimHttp.cursorOf(place);
        onCursor(cursor);
        JsonNode handOff = place.get("hand_off");
        if (handOff != null) {
            reading.onHandOff(new HandOff(
                    handOff.required("layout").asLong(),
                    cursor.position().stamp(),
                    handOff.required("givers")
                            .valueStream()
                            .map(JsonNode::asInt)
                            .toList(),
                    handOff.required("streams").asInt(),
                    handOff.required("retired").asBoolean()));
            onCursor(Cursor.parse(handOff.required("resume").asText()));
        }
        if (place.required("finished").asBoolean()) {
            check(untilNow, "A read that has no end was finished", place);
            reading.onEndedAtNow();
            close();
        }
    }

    private void onCursor(Cursor cursor) {
        reading.onCursor(cursor.position());
        keep(cursor);
    }

    private void keep(Cursor cursor) {
        check(cursor.stream() == stream, "A cursor is of another view", this, cursor);
        from = cursor.toString();
        cursors.add(cursor);
        cluster.history.gave(cursor, reading);
    }

    private void onRefused(ErrorCode code, JsonNode refusal) {
        if (code.isRetryable()) {
            return;
        }
        close();
        if (code == ErrorCode.CURSOR_UNSAFE) {
            reading.onUnsafe();
        } else if (code == ErrorCode.CURSOR_EXPIRED) {
            reading.onExpired(cluster.trimmableWrites(), cluster.prunedThrough(feed.id()));
        } else if (code == ErrorCode.CONFLICT && from.contains(":")) {
            Instant time = Instant.parse(from);
            boolean wasInTheFuture = time.toEpochMilli() > lowestClockMillis.getAsLong() + 10_000;
            check(wasInTheFuture && wasShownBeforeAShift(time), "A start by time was refused", this, refusal);
        } else {
            boolean resizeWasLost = code == ErrorCode.NOT_FOUND
                    && cluster.history.loss() != null
                    && stream >= feed.layouts().get(0).streams();
            check(resizeWasLost, "A good reader was refused", this, refusal);
        }
    }

    private boolean wasShownBeforeAShift(Instant time) {
        return cluster.datings().stream()
                .anyMatch(dates -> dates.shifts().stream()
                        .anyMatch(shift -> !dates.timeOf(shift.after()).isBefore(time)));
    }
}
