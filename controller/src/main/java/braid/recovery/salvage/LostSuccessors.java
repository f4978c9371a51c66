package braid.recovery.salvage;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.ShardNumbers;
import braid.link.Futures;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.shard.ShardProtocol.Close;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds this node's replicas of shards that began in a move which a forced recovery has given up: neither the catalog nor any
 * shard that ended for it knows of it any more. The cluster lacks all their changes.
 */
final class LostSuccessors {
    private final CatalogCopy catalog;
    private final Leaders leaders;
    private final Set<Integer> confirmed = new HashSet<>();

    LostSuccessors(CatalogCopy catalog, Leaders leaders) {
        this.catalog = catalog;
        this.leaders = leaders;
    }

    boolean mayInclude(int shard) {
        return catalog.charter().formed()
                && shard >= catalog.foundingShards()
                && catalog.holding(shard) == null
                && wasCatalogForced()
                && !ShardNumbers.of(catalog).isRetired(shard);
    }

    boolean include(int shard) {
        return confirmed.contains(shard) && mayInclude(shard);
    }

    /** A shard that has ended unknown to the catalog says {@code MOVED}, and will bring its successors back. */
    CompletableFuture<?> confirm(List<Integer> shards) {
        List<Integer> doubtful = shards.stream()
                .filter(shard -> mayInclude(shard) && !include(shard))
                .toList();
        List<Integer> open =
                doubtful.isEmpty() ? List.of() : catalog.shardMap().now().shards();
        return Futures.all(open.stream()
                        .map(shard -> leaders.callOnce(new Close(shard, Stamps.NONE)))
                        .toList())
                .handle((closed, refusal) -> refusal == null && confirmed.addAll(doubtful));
    }

    /** What a restore leaves behind, the operator has given up. */
    private boolean wasCatalogForced() {
        List<Catalog.Recovery> own = Catalog.Recovery.concerning(List.of(Catalog.SHARD), catalog.recoveries());
        return !own.isEmpty() && !own.get(own.size() - 1).isRestore();
    }
}
