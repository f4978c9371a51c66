package braid.http;

import braid.link.Futures;
import io.netty.handler.codec.http.HttpHeaderNames;

/** Takes a whole request to its route: past the check of its origin, and then of its token. */
final class Reception {
    private final Site site;

    Reception(Site site) {
        this.site = site;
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
                    .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "Retry-After, Braid-Cursor");
        }
    }

    private void dispatchAsBearer(Exchange exchange) {
        var visit = site.bearers.admit(exchange.request(), exchange::fail);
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
