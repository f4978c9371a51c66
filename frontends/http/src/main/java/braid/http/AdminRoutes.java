package braid.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import braid.client.Admin;
import braid.client.SeekOptions;
import braid.client.SkipOptions;
import braid.json.Declarations;
import braid.json.FeedView;
import braid.json.Keep;
import braid.json.ReshapedView;
import braid.json.RetentionChoice;
import braid.json.SeekView;
import braid.json.SkipView;
import braid.json.StatusView;
import braid.json.TableChangeView;
import braid.json.TableDropView;
import braid.json.TableView;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.model.TableRetention;
import braid.protocol.AdminProtocol.Reshaped;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Managing tables, feeds and groups, with the JSON that the command line prints. */
final class AdminRoutes {
    private AdminRoutes() {}

    static void addTo(Routes routes) {
        routes.add(GET, "/v1/status", AdminRoutes::showStatus);
        routes.add(GET, "/v1/tables", AdminRoutes::listTables);
        routes.add(POST, "/v1/tables", AdminRoutes::createTable);
        routes.add(GET, "/v1/tables/{table}", AdminRoutes::showTable);
        routes.add(POST, "/v1/tables/{table}/set", AdminRoutes::setTable);
        routes.add(POST, "/v1/tables/{table}/drop", AdminRoutes::dropTable);
        routes.add(GET, "/v1/feeds", AdminRoutes::listFeeds);
        routes.add(POST, "/v1/feeds", AdminRoutes::createFeed);
        routes.add(GET, "/v1/feeds/{feed}", AdminRoutes::showFeed);
        routes.add(DELETE, "/v1/feeds/{feed}", AdminRoutes::dropFeed);
        routes.add(POST, "/v1/feeds/{feed}/set", AdminRoutes::setFeed);
        routes.add(POST, "/v1/feeds/{feed}/move", AdminRoutes::move);
        routes.add(POST, "/v1/feeds/{feed}/resize", AdminRoutes::resize);
        routes.add(POST, "/v1/feeds/{feed}/rebalance", AdminRoutes::rebalance);
        routes.add(POST, "/v1/groups/{group}/declare", AdminRoutes::declare);
        routes.add(POST, "/v1/groups/{group}/seek", AdminRoutes::seek);
        routes.add(POST, "/v1/groups/{group}/skip", AdminRoutes::skip);
    }

    private static void showStatus(Exchange exchange) {
        exchange.reply(OK, admin(exchange).status().thenApply(StatusView::of));
    }

    private static void listTables(Exchange exchange) {
        exchange.reply(
                OK,
                admin(exchange)
                        .list()
                        .thenCompose(feeds -> TableView.ofTablesAmong(feeds, admin(exchange)))
                        .thenApply(tables -> Map.of("tables", tables)));
    }

    private static void createTable(Exchange exchange) throws IOException {
        Body body = new Body(
                exchange,
                "name",
                "partitions",
                "partition_by",
                "streams",
                "partitioner",
                "unaligned",
                "keep",
                "retention",
                "retention_size");
        Keep keep = body.optionalText("keep").map(Keep::parse).orElse(Keep.CHANGES);
        TableRetention retention = retention(body).forNewTable();
        String partitionBy = body.optionalText("partition_by").orElse(TableView.BY_KEY);
        Partitioner partitioner =
                body.optionalText("partitioner").map(Partitioner::parse).orElse(Partitioner.AUTO);
        CompletableFuture<Feed> table = TableView.create(
                keep.forNewTables(creator(exchange, body).keeping(retention)),
                body.text("name"),
                body.number("partitions"),
                partitionBy,
                streams(body),
                partitioner);
        exchange.reply(CREATED, table.thenApply(own -> TableView.of(own, retention, keep)));
    }

    private static Admin creator(Exchange exchange, Body body) {
        return body.flag("unaligned") ? admin(exchange).unaligned() : admin(exchange);
    }

    private static void setTable(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "partitioner", "keep", "complete", "retention", "retention_size", "force");
        TableChangeView.Asked asked = new TableChangeView.Asked(
                exchange.name(),
                retention(body),
                body.optionalText("partitioner").map(Partitioner::parse).orElse(null),
                body.optionalText("keep").map(Keep::parse).orElse(null),
                body.flag("complete"),
                body.flag("force"));
        exchange.reply(OK, TableChangeView.run(exchange.client(), admin(exchange), asked));
    }

    private static void dropTable(Exchange exchange) throws IOException {
        exchange.reply(
                OK, TableDropView.run(admin(exchange), exchange.name(), new Body(exchange, "force").flag("force")));
    }

    private static RetentionChoice retention(Body body) {
        return RetentionChoice.parse(
                body.optionalText("retention").orElse(null),
                body.optionalText("retention_size").orElse(null));
    }

    private static void showTable(Exchange exchange) {
        exchange.reply(OK, table(exchange).thenCompose(own -> TableView.lookUp(own, admin(exchange))));
    }

    /** Looks up the table that the path names. */
    static CompletableFuture<Feed> table(Exchange exchange) {
        return describeTable(exchange).thenApply(Described::feed);
    }

    static CompletableFuture<Described> describeTable(Exchange exchange) {
        return exchange.client().call(new Describe(exchange.name())).thenApply(described -> {
            Feed feed = described.feed();
            if (!feed.isTable()) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "'" + feed.name() + "' is not a table but a feed, which can only be read.");
            }
            return described;
        });
    }

    private static void listFeeds(Exchange exchange) {
        exchange.reply(
                OK,
                admin(exchange)
                        .list()
                        .thenApply(feeds ->
                                Map.of("feeds", feeds.stream().map(FeedView::of).toList())));
    }

    private static void createFeed(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "name", "tables", "prefixes", "streams", "unaligned");
        CompletableFuture<Feed> feed = creator(exchange, body)
                .createFeed(body.text("name"), body.texts("tables"), body.texts("prefixes"), streams(body));
        exchange.reply(CREATED, feed.thenApply(FeedView::of));
    }

    private static void showFeed(Exchange exchange) {
        exchange.when(
                exchange.client().describe(exchange.name()),
                feed -> exchange.when(
                        admin(exchange).openShards(), shards -> new FeedAnswer(exchange, feed, shards).start()));
    }

    private static void dropFeed(Exchange exchange) {
        exchange.reply(
                OK, admin(exchange).dropFeed(exchange.name()).thenApply(done -> Map.of("dropped", exchange.name())));
    }

    private static void setFeed(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "earliest", "compression", "headers", "unaligned");
        var rules = new FeedView.Rules(
                body.optionalText("earliest").orElse(null),
                body.optionalText("compression").orElse(null),
                body.optionalFlag("headers").orElse(null),
                body.flag("unaligned"));
        exchange.reply(OK, rules.set(admin(exchange), exchange.name()));
    }

    private static void move(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "from", "percent", "to", "preview");
        reshape(exchange, body, new Shape.Share(body.number("from"), body.number("percent"), body.number("to")));
    }

    private static void resize(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "streams", "preview");
        reshape(exchange, body, new Shape.Resize(body.number("streams")));
    }

    private static void rebalance(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "window_seconds", "preview");
        reshape(exchange, body, new Shape.Rebalance(body.number("window_seconds")));
    }

    private static void reshape(Exchange exchange, Body body, Shape shape) {
        CompletableFuture<Reshaped> reshaped = body.flag("preview")
                ? admin(exchange).previewReshape(exchange.name(), shape)
                : admin(exchange).reshape(exchange.name(), shape);
        exchange.reply(OK, reshaped.thenApply(ReshapedView::of));
    }

    private static void declare(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "feed", "start");
        exchange.reply(
                OK,
                Declarations.run(
                        exchange.groups(),
                        exchange.name(),
                        body.optionalText("feed").orElse(null),
                        body.text("start")));
    }

    private static void seek(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "to", "offset", "stream", "feed", "preview");
        SeekOptions options = SeekView.options(
                body.optionalText("to").orElse(null),
                body.optionalLong("offset").orElse(null),
                body.optionalNumber("stream").orElse(null),
                body.optionalText("feed").orElse(null));
        exchange.reply(OK, SeekView.run(exchange.groups(), exchange.name(), options, !body.flag("preview")));
    }

    private static void skip(Exchange exchange) throws IOException {
        Body body = new Body(exchange, "change", "stream", "offset", "feed", "dead_letters", "preview");
        SkipOptions options = SkipView.options(
                body.optionalText("change").orElse(null),
                body.optionalNumber("stream").orElse(null),
                body.optionalLong("offset").orElse(null),
                body.optionalText("feed").orElse(null),
                body.optionalText("dead_letters").orElse(null));
        exchange.reply(OK, SkipView.run(exchange.groups(), exchange.name(), options, !body.flag("preview")));
    }

    private static int streams(Body body) {
        return body.optionalNumber("streams").orElse(Admin.DEFAULT_STREAMS);
    }

    private static Admin admin(Exchange exchange) {
        return exchange.client().admin().onlyIf(exchange::awaited);
    }
}
