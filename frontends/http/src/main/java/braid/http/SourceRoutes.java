package braid.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Sources;
import braid.json.SourceView;
import braid.protocol.SourceProtocol.Steering;
import java.util.List;
import java.util.Map;

/** Managing sources, with the JSON that the command line prints. */
final class SourceRoutes {
    private SourceRoutes() {}

    static void addTo(Routes routes) {
        routes.add(GET, "/v1/sources", SourceRoutes::list);
        routes.add(POST, "/v1/sources", SourceRoutes::add);
        routes.add(GET, "/v1/sources/{source}", SourceRoutes::show);
        routes.add(POST, "/v1/sources/{source}/pause", exchange -> steer(exchange, Steering.PAUSE));
        routes.add(POST, "/v1/sources/{source}/resume", exchange -> steer(exchange, Steering.RESUME));
        routes.add(POST, "/v1/sources/{source}/repair", exchange -> steer(exchange, Steering.REPAIR));
        routes.add(POST, "/v1/sources/{source}/backfill", SourceRoutes::backfill);
        routes.add(POST, "/v1/sources/{source}/drop", SourceRoutes::drop);
    }

    private static void list(Exchange exchange) {
        exchange.reply(
                OK,
                sources(exchange)
                        .list()
                        .thenApply(all -> Map.of(
                                "sources", all.stream().map(SourceView::of).toList())));
    }

    private static void add(Exchange exchange) {
        Body body = new Body(
                exchange,
                "name",
                "postgres",
                "password_file",
                "password_env",
                "tables",
                "exclude",
                "into",
                "partitions",
                "replace");
        SourceView.Asked asked = new SourceView.Asked(
                body.text("name"),
                body.text("postgres"),
                body.optionalText("password_file").orElse(null),
                body.optionalText("password_env").orElse(null),
                body.texts("tables"),
                body.texts("exclude"),
                body.optionalText("into").orElse(null),
                body.optionalNumber("partitions").orElse(null));
        Sources sources = sources(exchange);
        exchange.reply(
                CREATED,
                (body.flag("replace") ? sources.replace(asked.toSpec()) : sources.add(asked.toSpec()))
                        .thenApply(SourceView::of));
    }

    private static void show(Exchange exchange) {
        exchange.reply(OK, sources(exchange).show(exchange.name()).thenApply(SourceView::of));
    }

    private static void steer(Exchange exchange, Steering steering) {
        exchange.reply(OK, sources(exchange).steer(exchange.name(), steering).thenApply(SourceView::of));
    }

    private static void backfill(Exchange exchange) {
        List<String> tables = new Body(exchange, "tables").texts("tables");
        exchange.reply(OK, sources(exchange).backfill(exchange.name(), tables).thenApply(SourceView::of));
    }

    private static void drop(Exchange exchange) {
        Body body = new Body(exchange, "force", "leave_slot");
        boolean force = body.flag("force");
        boolean leaveSlot = body.flag("leave_slot");
        Sources sources = sources(exchange);
        exchange.reply(
                OK,
                sources.show(exchange.name())
                        .thenCompose(shown -> (force ? sources.drop(shown, leaveSlot) : completedFuture(null))
                                .thenApply(done -> new SourceView.Drop(force, SourceView.of(shown)))));
    }

    private static Sources sources(Exchange exchange) {
        return exchange.client().admin().onlyIf(exchange::awaited).sources();
    }
}
