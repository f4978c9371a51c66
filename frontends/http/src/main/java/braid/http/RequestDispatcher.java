package braid.http;

import braid.link.Futures;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes a whole request to its route: past the check of its origin, and then of its token. While the node is cut off
 * from what others can reach, it sends clients away, so that they do not wait here for their own timeouts.
 */
final class RequestDispatcher {
    /** What tells an operator about the trouble. Nothing outside {@code /v1/} needs the cluster either. */
    private static final Set<String> SERVED_IN_TROUBLE = Set.of("/v1/status", "/v1/overview", "/v1/openapi.json");

    private final Site site;
    private final Set<Exchange> needingTheCluster = new LinkedHashSet<>();

    RequestDispatcher(Site site) {
        this.site = site;
        site.context.onTroubleChange(() -> site.context
                .trouble()
                .ifPresent(trouble -> List.copyOf(needingTheCluster).forEach(exchange -> exchange.sendAway(trouble))));
    }

    void receive(Exchange exchange) {
        exchange.attempt(() -> {
            checkOrigin(exchange);
            exchange.parseAddress();
            if (site.bearers.isAnonymous(exchange.request()) || exchange.path().equals(MonitorRoutes.METRICS)) {
                site.routes.dispatch(exchange);
            } else {
                dispatchAsBearer(exchange);
            }
        });
    }

    private void checkOrigin(Exchange exchange) {
        String origin = site.origins.admit(exchange.request());
        if (origin != null) {
            exchange.headers()
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
                    .set(
                            HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS,
                            "Retry-After, Braid-Cursor, " + Exchange.TRIMMED_THROUGH);
        }
    }

    private void dispatchAsBearer(Exchange exchange) {
        if (exchange.path().startsWith("/v1/") && !SERVED_IN_TROUBLE.contains(exchange.path())) {
            needingTheCluster.add(exchange);
            exchange.onEnd(() -> needingTheCluster.remove(exchange));
            site.context.trouble().ifPresent(exchange::sendAway);
        }
        var visit = site.bearers.admit(exchange.request(), exchange.channel(), exchange::sendAway);
        exchange.onEnd(visit.leave());
        Futures.whenDone(
                site.loop,
                visit.caller(),
                bearer -> {
                    if (!exchange.hasEnded()) {
                        exchange.actAs(bearer);
                        exchange.attempt(() -> site.routes.dispatch(exchange));
                    }
                },
                exchange::fail);
    }
}
