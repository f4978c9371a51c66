package braid.http;

import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.server.FrontendContext;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.Deflater;

/** What the connections of one loop share. */
final class Site {
    /** How long a request is retried here, before its sender is told to. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    final FrontendContext context;
    final Loop loop;
    final Bearers bearers;
    final Routes routes = new Routes();
    final Reception reception;
    final OriginGuard origins;
    final MemoryBudget budget;
    final Excerpts excerpts;
    final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);

    /** How many are open on all the node's loops. */
    final AtomicInteger connections;

    /** How many streams this loop's workers are reading. */
    int streamsOfWorkers;

    final Backlogs backlogs = new Backlogs();

    Site(FrontendContext context, AtomicInteger connections) {
        this.context = context;
        this.loop = context.loop();
        this.budget = context.budget();
        this.origins = new OriginGuard(context);
        this.connections = connections;
        this.excerpts = new Excerpts(context);
        this.reception = new Reception(this);
        this.bearers = new Bearers(context);
        routes.addResource("/v1/openapi.json", "openapi.json", Exchange.JSON);
        new WriteRoutes(this).addTo(routes);
        new ReadRoutes(this).addTo(routes);
        AdminRoutes.addTo(routes);
        MonitorRoutes.addTo(routes, this);
    }
}
