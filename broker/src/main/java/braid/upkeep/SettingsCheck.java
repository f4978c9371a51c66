package braid.upkeep;

import braid.catalog.Catalog;
import braid.model.ClusterSettings;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.upkeep.UpkeepProtocol.InForce;
import braid.upkeep.UpkeepProtocol.ReadSettings;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the catalog's leader which settings are in force, before history is given up by them. This node's copy of the
 * catalog cannot say: it may be cut off, and the retention may have been raised since.
 */
final class SettingsCheck {
    private final NodeContext context;
    private final Shards shards;
    private @Nullable CompletableFuture<InForce> nextAnswer;

    SettingsCheck(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        shards.serve(ReadSettings.class, (catalog, request) -> answer(catalog));
    }

    /** Returns whether these were in force at some moment after the call. Without an answer they were not. */
    CompletableFuture<Boolean> confirm(ClusterSettings settings) {
        if (nextAnswer == null) {
            // All that ask in this turn of the loop share one request.
            nextAnswer =
                    CompletableFuture.completedFuture(new ReadSettings()).thenComposeAsync(this::ask, context.loop());
        }
        return nextAnswer.handle((answer, unanswered) -> answer != null && settings.equals(answer.settings()));
    }

    private CompletableFuture<InForce> ask(ReadSettings request) {
        nextAnswer = null;
        return context.leaders().call(request);
    }

    /** A new entry proves that this node still leads. Full disks take none, nor a change, and only a trim frees them. */
    private CompletableFuture<InForce> answer(Shard catalog) {
        boolean isStalled = catalog.replica().isInTouch()
                && !shards.replicas().fullDisksStalling(Catalog.SHARD).isEmpty();
        CompletableFuture<?> current = isStalled ? CompletableFuture.completedFuture(null) : catalog.close(Stamps.NONE);
        return current.thenApply(done -> new InForce(context.catalog().settings()));
    }
}
