package braid.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import braid.json.OverviewView;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.Readiness;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The page, the metrics, and the two probes of a load balancer or a supervisor. */
final class MonitorRoutes {
    /** The node checks this path's token itself, so that a scrape leaves no client and no link behind. */
    static final String HEALTH = "/health";

    static final String METRICS = "/metrics";

    private static final int RETRY_MILLIS = 1000;

    private final Site site;

    private MonitorRoutes(Site site) {
        this.site = site;
    }

    static void addTo(Routes routes, Site site) {
        MonitorRoutes monitor = new MonitorRoutes(site);
        routes.addResource("/", "page.html", "text/html; charset=utf-8");
        routes.addResource("/page.css", "page.css", "text/css; charset=utf-8");
        routes.addResource("/page.js", "page.js", "text/javascript; charset=utf-8");
        routes.addResource("/map.js", "map.js", "text/javascript; charset=utf-8");
        routes.add(GET, "/v1/overview", MonitorRoutes::overview);
        routes.add(GET, METRICS, monitor::metrics);
        routes.add(GET, HEALTH, monitor::health);
        routes.add(GET, "/ready", monitor::ready);
    }

    private static void overview(Exchange exchange) {
        exchange.reply(OK, exchange.client().call(new GetOverview()).thenApply(OverviewView::of));
    }

    private void metrics(Exchange exchange) {
        exchange.when(
                inTime(site.context.metrics(exchange.secret())),
                metrics -> exchange.reply(OK, Exposition.TYPE, Exposition.of(metrics)));
    }

    /** Any answer at all shows that the node's loop runs. */
    private void health(Exchange exchange) {
        exchange.reply(OK, readiness().thenApply(any -> Map.of("alive", true)));
    }

    private void ready(Exchange exchange) {
        exchange.reply(OK, readiness().thenApply(readiness -> {
            site.context.trouble().ifPresent(trouble -> {
                throw trouble;
            });
            if (!readiness.reasons().isEmpty()) {
                throw new BraidException(ErrorCode.UNAVAILABLE, String.join(" ", readiness.reasons()), RETRY_MILLIS);
            }
            return readiness.forming()
                    ? Map.of("ready", true, "forming", true, "waiting_for", readiness.waitingFor())
                    : Map.of("ready", true);
        }));
    }

    private CompletableFuture<Readiness> readiness() {
        return inTime(site.context.readiness());
    }

    private static <T> CompletableFuture<T> inTime(CompletableFuture<T> answer) {
        return answer.orTimeout(Site.PATIENCE.toSeconds(), TimeUnit.SECONDS).exceptionally(failure -> {
            throw Futures.cause(failure) instanceof TimeoutException
                    ? new BraidException(ErrorCode.UNAVAILABLE, "The node does not answer.", RETRY_MILLIS)
                    : new CompletionException(failure);
        });
    }
}
