package braid.recovery.forced;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.CatalogSync;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Report;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.recovery.RecoveryProtocol.Proclaim;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells every node that is up of a forced recovery before the operator is answered. Until a node knows, it goes on serving
 * readers that have seen lost changes, if their streams no longer use the recovered shard.
 */
final class RecoveryBroadcaster {
    private final NodeContext context;
    private final CatalogCopy catalog;
    private final CatalogSync spreader;

    RecoveryBroadcaster(NodeContext context, CatalogCopy catalog, CatalogSync spreader) {
        this.context = context;
        this.catalog = catalog;
        this.spreader = spreader;
    }

    void start() {
        context.dispatcher().serve(Proclaim.class, (link, news) -> hear(link.node(), news));
    }

    /** Completes once each node of a census has all that this one has of the catalog. Fails if one cannot be told. */
    CompletableFuture<?> tellAll(Census census) {
        Map<Edition, Proclaim> byEdition = new HashMap<>();
        return Futures.all(census.reports().stream()
                .filter(report ->
                        report.node() != context.self() && catalog.edition().isAfter(report.edition()))
                .map(report -> tell(report, byEdition.computeIfAbsent(report.edition(), this::newsAfter)))
                .toList());
    }

    private Proclaim newsAfter(Edition edition) {
        return new Proclaim(edition, spreader.deltaAfter(edition));
    }

    private CompletableFuture<Done> tell(Report report, Proclaim news) {
        return context.peers().call(report.node(), news).exceptionally(silent -> {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The recovery is recorded, but node %d has not heard of it. See that it is in reach or stopped."
                            .formatted(report.node()));
        });
    }

    /** A node that has restarted since the census may have gone back to an older copy. */
    private CompletableFuture<Done> hear(int sender, Proclaim news) {
        if (news.after().isAfter(catalog.edition())) {
            return spreader.fetchFrom(sender).thenApply(fetched -> new Done());
        }
        spreader.absorb(news.delta());
        return completedFuture(new Done());
    }
}
