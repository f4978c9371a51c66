package braid.http;

import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.server.FrontendContext;
import braid.server.Settings;
import java.time.Duration;

/** What the connections of one frontend share. Owned by its loop. */
final class Site {
    /** How long a request is retried here, before its sender is told to. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    static final int READERS = 512;

    final FrontendContext context;
    final Loop loop;
    final Bearers bearers;
    final Routes routes = new Routes();
    final Reception reception = new Reception(this);
    final OriginGuard origins;
    final Quota connections;
    final MemoryBudget budget;
    final Quota readers = new Quota(READERS, "HTTP readers");

    Site(FrontendContext context) {
        this.context = context;
        this.loop = context.loop();
        this.budget = context.budget();
        this.origins = new OriginGuard(context);
        this.connections = new Quota(Settings.maxConnectionsIn(context.configuration()), "HTTP connections");
        this.bearers = new Bearers(context);
        routes.addResource("/v1/openapi.json", "openapi.json", Exchange.JSON);
        new WriteRoutes(this).addTo(routes);
        new ReadRoutes(this).addTo(routes);
        AdminRoutes.addTo(routes);
        MonitorRoutes.addTo(routes, this);
    }
}
