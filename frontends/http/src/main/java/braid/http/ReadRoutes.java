package braid.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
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
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reading a feed or a table, alone or for a group. */
final class ReadRoutes {
    private final Site site;

    ReadRoutes(Site site) {
        this.site = site;
    }

    void addTo(Routes routes) {
        routes.add(GET, "/v1/feeds/{feed}/changes", this::read, Query.parameters());
        routes.add(GET, "/v1/tables/{table}/changes", this::read, Query.parameters());
        routes.add(GET, "/v1/groups", ReadRoutes::listGroups);
        routes.add(GET, "/v1/groups/{group}", ReadRoutes::showGroup);
        routes.add(POST, "/v1/groups/{group}/checkpoints", ReadRoutes::commit);
    }

    private void read(Exchange exchange) throws IOException {
        Query query = Query.of(exchange);
        if (query.group().isPresent()) {
            readForGroup(exchange, query, query.group().get());
            return;
        }
        exchange.when(
                exchange.client().openReader(options(query, Starts.parse(query.from()))),
                reader -> new Readout(site, exchange, query, reader, null).start());
    }

    /** Never starts before the checkpoint: a stream that took partitions from this one may have gone on from there. */
    private void readForGroup(Exchange exchange, Query query, String group) throws IOException {
        Optional<Start> ifNew = Starts.withoutCursor(query.from());
        Optional<Cursor> given = ifNew.isPresent() ? Optional.empty() : Optional.of(Starts.cursor(query.from()));
        int stream = query.stream().or(() -> given.map(Cursor::stream)).orElse(-1);
        if (stream < 0 || query.partition().isPresent()) {
            throw Exchange.invalid("A group reads one stream in each request. Give stream, or a cursor of one.");
        }
        Groups groups = exchange.client().groups();
        CompletableFuture<Reader> opened = groups.checkpoints(group, query.feed(), null)
                .exceptionallyCompose(failure -> ifNew.isPresent() && Futures.isRefusal(failure, ErrorCode.NOT_FOUND)
                        ? createGroup(exchange, query, group, ifNew.get())
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(checkpoints -> {
                    if (stream >= checkpoints.size()) {
                        throw new BraidException(
                                ErrorCode.NOT_FOUND, "The group's streams are 0 to " + (checkpoints.size() - 1) + ".");
                    }
                    Cursor checkpoint = checkpoints.get(stream);
                    Cursor start = given.filter(cursor -> !isBehind(cursor, checkpoint))
                            .orElse(checkpoint);
                    return exchange.client().openReader(options(query, Start.after(start)));
                });
        Readout.Group gate = handOff ->
                groups.checkpoints(group, query.feed(), null).thenApply(checkpoints -> late(handOff, checkpoints));
        exchange.when(opened, reader -> new Readout(site, exchange, query, reader, gate).start());
    }

    /**
     * Tries the read before it makes the group. A group that a refused read left behind would keep that read's start,
     * and the corrected request would silently begin there. HEAD makes nothing, and gets the start of its one stream.
     */
    private CompletableFuture<List<Cursor>> createGroup(Exchange exchange, Query query, String group, Start start) {
        return exchange.client()
                .openReader(options(query, start).untilNow())
                .thenCompose(this::tryAndClose)
                .thenCompose(tried -> exchange.isHead()
                        ? CompletableFuture.completedFuture(Collections.nCopies(tried.stream() + 1, tried))
                        : exchange.client().groups().checkpoints(group, query.feed(), start));
    }

    /** Gives a reader's start once it has been served from there, or fails as the reader does. */
    private CompletableFuture<Cursor> tryAndClose(Reader reader) {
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
    }

    private ReadOptions options(Query query, Start start) {
        return query.readOptions(start, site.context.nodeAddress());
    }

    /** A cursor of something else is not behind, so that the reader gets it and refuses it. */
    private static boolean isBehind(Cursor cursor, Cursor checkpoint) {
        return cursor.feedIdentity() == checkpoint.feedIdentity()
                && cursor.stream() == checkpoint.stream()
                && cursor.compareTo(checkpoint) < 0;
    }

    private static List<Integer> late(HandOff handOff, List<Cursor> checkpoints) {
        return handOff.givers().stream()
                .filter(giver -> giver >= checkpoints.size()
                        || checkpoints.get(giver).position().isBefore(Position.endOf(handOff.stamp())))
                .toList();
    }

    private static void commit(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "feed", "cursor");
        Cursor cursor = Cursor.parse(body.text("cursor"));
        exchange.reply(
                OK,
                exchange.client()
                        .groups()
                        .commit(exchange.name(), body.text("feed"), List.of(cursor))
                        .thenApply(checkpoints -> Map.of(
                                "checkpoint", checkpoints.get(cursor.stream()).toString())));
    }

    private static void listGroups(Exchange exchange) {
        exchange.reply(
                OK,
                exchange.client()
                        .groups()
                        .list()
                        .thenApply(groups -> Map.of(
                                "groups",
                                groups.stream().map(GroupView.Summary::of).toList())));
    }

    private static void showGroup(Exchange exchange) {
        exchange.reply(OK, exchange.client().groups().show(exchange.name()).thenApply(GroupView::of));
    }
}
