package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import braid.catalog.CatalogCopy;
import braid.metadata.Pace;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.placement.Assessment;
import braid.protocol.AdminProtocol.CheckReady;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.GetStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers how the cluster is. Each answer comes from a survey that began after the question, and many can share one. */
final class Health {
    private static final int READY_RETRY_MILLIS = 100;
    private static final int PROBLEMS_IN_A_REFUSAL = 3;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Surveyor surveyor;
    private final Founding founding;
    private final Pace pace;
    private @Nullable CompletableFuture<ClusterStatus> next;

    Health(NodeContext context, CatalogCopy catalog, Surveyor surveyor, Founding founding) {
        this.context = context;
        this.catalog = catalog;
        this.surveyor = surveyor;
        this.founding = founding;
        this.pace = new Pace(context.loop(), catalog);
    }

    void start() {
        context.dispatcher().serve(GetStatus.class, (link, get) -> status());
        context.dispatcher().serve(CheckReady.class, (link, ready) -> status().thenApply(Health::requireHealthy));
    }

    CompletableFuture<ClusterStatus> status() {
        if (next == null) {
            next = pace.nextTurn().thenCompose(turn -> {
                next = null;
                return assess();
            });
        }
        return next.copy();
    }

    /** While the catalog is down, it goes by this node's copy. */
    private CompletableFuture<ClusterStatus> assess() {
        CompletableFuture<Boolean> fresh = catalog.cluster() == 0
                ? completedFuture(false)
                : catalog.refresh().handle((done, behind) -> behind == null);
        return fresh.thenCompose(current -> surveyor.surveyAll()
                        .thenApply(census ->
                                Assessment.of(catalog, current, census, context.config(), founding.waitingFor())))
                .thenApply(this::withOutage);
    }

    private ClusterStatus withOutage(ClusterStatus status) {
        String outage = context.dispatcher().outage();
        String problem = outage == null ? context.dispatcher().suspension() : "No client is served here. " + outage;
        List<String> problems = Stream.concat(
                        Stream.of(problem, context.dispatcher().waitingHosts()).filter(Objects::nonNull),
                        status.problems().stream())
                .toList();
        return new ClusterStatus(
                status.cluster(),
                status.available() && outage == null,
                status.healthy() && outage == null,
                status.nodes(),
                status.shards(),
                problems,
                status.settings(),
                status.moves(),
                status.version());
    }

    private static ClusterStatus requireHealthy(ClusterStatus status) {
        if (!status.healthy()) {
            String why = status.problems().stream().limit(PROBLEMS_IN_A_REFUSAL).collect(joining(" "));
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is not ready. " + why, READY_RETRY_MILLIS);
        }
        return status;
    }
}
