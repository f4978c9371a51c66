package braid.http;

import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.server.FrontendContext;
import java.time.Duration;
import java.util.zip.Deflater;

/** What the connections of one loop share. */
final class Site {
    /** How long a request is retried here, before its sender is told to. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** No attempt begins later than this, since one that finds no leader takes the node 3 s. */
    static final Duration LAST_ATTEMPT = PATIENCE.minusSeconds(3);

    final FrontendContext context;
    final Loop loop;
    final Authenticator bearers;
    final Routes routes = new Routes();
    final RequestDispatcher reception;
    final OriginGuard origins;
    final MemoryBudget budget;
    final JsonPageCache excerpts;
    final Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);

    /** How many streams this loop's workers are reading. */
    int streamsOfWorkers;

    /** What the bodies of this loop's other requests than writes have become. They have their own limit, so that a commit never waits for writes. */
    long bodyBytes;

    final StuckStreams stuckStreams;
    final KeptReaders keptReaders;

    Site(FrontendContext context) {
        this.context = context;
        this.loop = context.loop();
        this.budget = context.budget();
        this.stuckStreams = new StuckStreams(loop);
        this.keptReaders = new KeptReaders(loop, context::newShare, context::erasuresOf);
        this.origins = new OriginGuard(context);
        this.excerpts = new JsonPageCache(context);
        this.reception = new RequestDispatcher(this);
        this.bearers = new Authenticator(context);
        routes.addResource("/v1/openapi.json", "openapi.json", Exchange.JSON);
        new WriteRoutes(this).addTo(routes);
        new ReadRoutes(this).addTo(routes);
        AdminRoutes.addTo(routes);
        SourceRoutes.addTo(routes);
        MonitorRoutes.addTo(routes, this);
    }

    void addBodyBytes(long more) {
        bodyBytes += more;
        budget.addWork(more);
    }
}
