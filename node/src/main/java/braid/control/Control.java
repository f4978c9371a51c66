package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import braid.catalog.CatalogCopy;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.CheckReady;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.GetStatus;
import braid.shard.Shards;
import java.util.concurrent.CompletableFuture;

/** The catalog's services on one node. Every node runs all of them; some act only while it leads the catalog. */
public final class Control {
    private static final int READY_RETRY_MILLIS = 100;
    private static final int PROBLEMS_IN_A_REFUSAL = 3;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final Handover handover;

    private Control(NodeContext context, Shards shards, CatalogCopy catalog) {
        this.context = context;
        this.catalog = catalog;
        editor = new Editor(context, shards, catalog);
        surveyor = new Surveyor(context, shards, catalog);
        handover = new Handover(context, shards.replicas(), catalog);
        Spreader spreader = new Spreader(context, shards, catalog, editor);
        Greeter greeter = new Greeter(context, shards.replicas(), catalog, spreader);
        Joiner joiner = new Joiner(context, shards, catalog, spreader, greeter);
        Keeper keeper = new Keeper(context, shards, catalog, joiner, handover);

        spreader.start();
        greeter.start();
        joiner.start(keeper::startReplicas);
        keeper.start();
        new Lookout(context, shards.replicas(), catalog).start();
        new Rescuer(context, shards, catalog, editor, surveyor, spreader).start();
        new Registrar(context, shards, catalog, editor, surveyor).start(spreader);
        new Definitions(context, catalog, editor).start();
        new Mover(context, catalog, editor).start();
        new Pruner(context, catalog, editor, surveyor).start();
        new Steward(context, catalog, editor, surveyor).start(shards);
        context.dispatcher().serve(GetStatus.class, (link, get) -> status());
        context.dispatcher().serve(CheckReady.class, (link, ready) -> status().thenApply(Control::requireHealthy));
        context.counters().add("catalog_bytes", catalog::bytes);
    }

    public static Control start(NodeContext context, Shards shards, CatalogCopy catalog) {
        return new Control(context, shards, catalog);
    }

    /** Returns the way to change the catalog, also for records of a new {@link braid.catalog.Kind}. */
    public Editor editor() {
        return editor;
    }

    /** Asks every node how it is. While the catalog is down, it goes by this node's copy. */
    public CompletableFuture<ClusterStatus> status() {
        CompletableFuture<?> fresh = catalog.cluster() == 0
                ? completedFuture(null)
                : catalog.refresh().exceptionally(behind -> null);
        return fresh.thenCompose(done -> surveyor.surveyAll())
                .thenApply(census -> Assessment.of(catalog, census, context.config()));
    }

    /** Hands every leadership away, for good. When it completes, within a few seconds, the process can end unnoticed. */
    public CompletableFuture<Void> prepareToStop() {
        return handover.leave();
    }

    private static ClusterStatus requireHealthy(ClusterStatus status) {
        if (!status.healthy()) {
            String why = status.problems().stream().limit(PROBLEMS_IN_A_REFUSAL).collect(joining(" "));
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is not ready. " + why, READY_RETRY_MILLIS);
        }
        return status;
    }
}
