package braid.http;

import static braid.protocol.GroupProtocol.MAX_SESSION_MILLIS;
import static braid.protocol.GroupProtocol.MIN_SESSION_MILLIS;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import braid.client.Groups;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.host.Loop;
import braid.json.GroupView;
import braid.json.Starts;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.HandOff;
import braid.model.Position;
import braid.model.View;
import braid.protocol.ReadProtocol.Describe;
import braid.server.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reading a feed or a table: alone, from a group's checkpoint, or as one of its {@link WorkerRequest}s. */
final class ReadRoutes {
    private static final Duration DEFAULT_SESSION = Duration.ofSeconds(30);

    private final Site site;

    ReadRoutes(Site site) {
        this.site = site;
    }

    void addTo(Routes routes) {
        routes.add(GET, "/v1/feeds/{feed}/changes", this::read, Query.parameters());
        routes.add(GET, "/v1/tables/{table}/changes", this::read, Query.parameters());
        routes.add(POST, "/v1/feeds/{feed}/pages", this::commitAndRead, "group", "until_now", "limit", "wait");
        routes.add(GET, "/v1/groups", ReadRoutes::list);
        routes.add(GET, "/v1/groups/{group}", ReadRoutes::show);
        routes.add(POST, "/v1/groups/{group}/checkpoints", this::commit);
        routes.add(POST, "/v1/groups/{group}/workers", this::join);
        routes.add(DELETE, "/v1/groups/{group}/workers", this::leave, "worker");
    }

    /** Says which givers of a hand-off a group has not committed up to it. */
    static CompletableFuture<List<Integer>> waitingFor(CompletableFuture<List<Cursor>> ofGroup, HandOff handOff) {
        return ofGroup.thenApply(checkpoints -> handOff.givers().stream()
                .filter(giver -> giver >= checkpoints.size()
                        || checkpoints.get(giver).position().isBefore(Position.endOf(handOff.stamp())))
                .toList());
    }

    private void read(Exchange exchange) {
        Query query = Query.of(exchange);
        if (query.worker().isPresent()) {
            new WorkerRequest(
                            site,
                            exchange,
                            query.group().orElseThrow(),
                            query.worker().get())
                    .read(query);
        } else if (query.group().isPresent()) {
            readForGroup(exchange, query, query.group().get());
        } else {
            ReadOptions options = query.readOptions(Starts.parse(query.from()), site);
            exchange.when(exchange.inTime(exchange.client().openReader(options)), reader -> {
                reader.trimmedThrough().ifPresent(exchange::tellOfTrim);
                new ResponsePump(site, exchange, query, reader, null).start();
            });
        }
    }

    private void commitAndRead(Exchange exchange) {
        Body commit = new Body(exchange, "worker", "streams");
        WorkerId worker = WorkerId.parse(commit.text("worker"));
        Query query = Query.of(exchange, Optional.of(worker));
        new WorkerRequest(site, exchange, query.group().orElseThrow(), worker).commitAndRead(commit, query);
    }

    /** Never starts before the checkpoint: a stream that took partitions from this one may have gone on from there. */
    private void readForGroup(Exchange exchange, Query query, String group) {
        Optional<Start> ifNew = Starts.withoutCursor(query.from());
        Optional<Cursor> given = ifNew.isPresent() ? Optional.empty() : Optional.of(Starts.cursor(query.from()));
        int stream = query.stream().or(() -> given.map(Cursor::stream)).orElse(View.WHOLE_FEED);
        if (stream < View.WHOLE_FEED || query.partition().isPresent()) {
            throw Exchange.invalid("A group reads one stream or the whole feed, not a partition.");
        }
        if (given.filter(Cursor::firstLayout).isPresent()) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The cursor is of a stream of the first layout, and a group follows moves.");
        }
        Groups groups = exchange.groups();
        GroupReader gate = new GroupReader(site, groups, group, query.feed(), stream);
        List<Cursor> skips = new ArrayList<>();
        Function<@Nullable Start, CompletableFuture<Cursor>> checkpoint =
                start -> groups.onTrimmedThrough(exchange::tellOfTrim)
                        .onSkips(skips::addAll)
                        .checkpoint(group, query.feed(), stream, start);
        CompletableFuture<Reader> opened = checkpoint
                .apply(null)
                .exceptionallyCompose(failure -> {
                    if (!Futures.isRefusal(failure, ErrorCode.NOT_FOUND)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    if (given.isPresent()) {
                        // The group or the stream may be gone with the cursor's history, which is the better reason.
                        return tryStart(exchange, query.readOptions(Start.after(given.get()), site))
                                .handle((served, refusal) ->
                                        refusal != null && Futures.isRefusal(refusal, ErrorCode.CURSOR_UNSAFE)
                                                ? refusal
                                                : failure)
                                .thenCompose(CompletableFuture::failedFuture);
                    }
                    // HEAD makes nothing, and gets the start of its one stream.
                    return tryStart(exchange, query.readOptions(ifNew.orElseThrow(), site))
                            .thenCompose(tried -> exchange.isHead()
                                    ? CompletableFuture.completedFuture(tried)
                                    : checkpoint.apply(ifNew.orElseThrow()));
                })
                .thenApply(saved -> given.filter(cursor -> !isBehind(cursor, saved))
                        .map(cursor -> cursor.withFirstLayout(false)) // A group follows moves.
                        .orElse(saved))
                .thenCompose(start -> exchange.client().openReader(query.readOptions(Start.after(start), site)));
        exchange.when(
                exchange.inTime(opened),
                reader -> new ResponsePump(site, exchange, query, reader.leaveOut(skips), gate).start());
    }

    private void join(Exchange exchange) {
        Body body = new Body(exchange, "feed", "name", "from", "session", "min_epoch");
        String feed = body.text("feed");
        Start start = Starts.withoutCursor(body.optionalText("from").orElse("earliest"))
                .orElseThrow(() -> Exchange.invalid("A new group starts at earliest, latest, snapshot or a time."));
        Duration session = body.optionalText("session").map(Values::duration).orElse(DEFAULT_SESSION);
        Optional<String> name = body.optionalText("name");
        long minEpoch =
                body.optionalText("min_epoch").map(WorkerRequest::parseEpoch).orElse(0L);
        if (session.toMillis() < MIN_SESSION_MILLIS || session.toMillis() > MAX_SESSION_MILLIS) {
            throw Exchange.invalid("A session lasts from 2s to 1h.");
        }
        Groups groups = exchange.groups();
        CompletableFuture<?> joined = exchange.client().call(new Describe(feed)).thenCompose(described -> {
            long member = site.loop.random().nextLong(1, Long.MAX_VALUE);
            return Groups.makingIfNew(
                    at -> WorkerRequest.join(exchange, member, described, name, (int) session.toMillis(), minEpoch, at),
                    () -> tryStart(exchange, ReadOptions.feed(feed).from(start))
                            .thenCompose(tried -> groups.locate(exchange.name(), start, described)));
        });
        exchange.reply(CREATED, exchange.inTime(joined));
    }

    /**
     * Gives a start once it has been served from there, or fails as its reader does. A group that a refused read left
     * behind would keep that read's start, and the corrected request would silently begin there.
     */
    private CompletableFuture<Cursor> tryStart(Exchange exchange, ReadOptions options) {
        return exchange.client().openReader(options.untilNow()).thenCompose(reader -> {
            reader.trimmedThrough().ifPresent(exchange::tellOfTrim);
            CompletableFuture<Cursor> served = new CompletableFuture<>();
            Loop.Timer timeout = site.loop.schedule(
                    Site.PATIENCE.toMillis() * 1000,
                    () -> served.completeExceptionally(new BraidException(
                            ErrorCode.UNAVAILABLE, "The stream cannot be read now, so the group was not made.")));
            reader.onReady(() -> {
                try {
                    if (!served.isDone() && (reader.poll() != null || reader.isFinished())) {
                        served.complete(reader.start().get(0));
                    }
                } catch (BraidException refusal) {
                    served.completeExceptionally(refusal);
                }
            });
            return served.whenComplete((start, failure) -> {
                timeout.cancel();
                reader.close();
            });
        });
    }

    /** A cursor of something else is not behind, so that the reader gets it and refuses it. */
    private static boolean isBehind(Cursor cursor, Cursor checkpoint) {
        return cursor.feedIdentity() == checkpoint.feedIdentity()
                && cursor.stream() == checkpoint.stream()
                && cursor.compareTo(checkpoint) < 0;
    }

    private void commit(Exchange exchange) {
        Body body = new Body(exchange, "feed", "cursor", "worker", "streams");
        Optional<String> worker = body.optionalText("worker");
        if (worker.isPresent()) {
            body.allow("worker", "streams");
            exchange.reply(
                    OK, new WorkerRequest(site, exchange, exchange.name(), WorkerId.parse(worker.get())).commit(body));
            return;
        }
        Cursor cursor = Cursor.parse(body.allow("feed", "cursor").text("cursor"));
        exchange.reply(
                OK,
                exchange.groups()
                        .commit(exchange.name(), body.text("feed"), List.of(cursor))
                        .thenApply(checkpoints -> Map.of(
                                "checkpoint",
                                checkpoints.get(Math.max(0, cursor.stream())).toString())));
    }

    private void leave(Exchange exchange) {
        WorkerId id = exchange.parameter("worker", WorkerId::parse)
                .orElseThrow(() -> Exchange.invalid("Give the worker that leaves, as ?worker=ID."));
        exchange.reply(OK, new WorkerRequest(site, exchange, exchange.name(), id).leave());
    }

    private static void list(Exchange exchange) {
        exchange.reply(
                OK,
                exchange.client()
                        .groups()
                        .list()
                        .thenApply(groups -> Map.of(
                                "groups",
                                groups.stream().map(GroupView.Summary::of).toList())));
    }

    private static void show(Exchange exchange) {
        exchange.reply(OK, exchange.client().groups().show(exchange.name()).thenApply(GroupView::of));
    }
}
