package braid.recovery.forced;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Schema.Member;
import braid.metadata.CatalogSync;
import braid.metadata.CatalogTree;
import braid.peer.NodeContext;
import braid.replication.Replicas;
import java.util.List;

/**
 * Keeps two catalogs from living side by side. The replicas of one that a forced recovery has left out can still elect a
 * leader, and would ask nobody. So each replica compares copies with those of its children that do not come to it, and
 * at its start with the others' too, before an election can end. A node that learns of a recovery tells its neighbours.
 */
public final class RivalCatalogCheck {
    private static final long LOOK_MICROS = 1_000_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Replicas replicas;
    private final CatalogSync spreader;
    private long epoch;
    private Edition edition = Edition.NONE;
    private List<Integer> children = List.of();

    public RivalCatalogCheck(NodeContext context, CatalogCopy catalog, Replicas replicas, CatalogSync spreader) {
        this.replicas = replicas;
        this.epoch = catalog.epoch();
        this.context = context;
        this.catalog = catalog;
        this.spreader = spreader;
    }

    public void start() {
        catalog.onChange(() -> context.loop().execute(this::tellNeighbours));
        context.loop()
                .execute(() -> childrenOf(catalog.replicasOf(Catalog.SHARD)).forEach(spreader::compareWith));
        context.loop().every(LOOK_MICROS, this::look);
    }

    private void look() {
        if (!edition.equals(catalog.edition())) {
            edition = catalog.edition();
            children = childrenOf(List.of(context.self()));
        }
        children.stream().filter(child -> !spreader.isPolledBy(child)).forEach(spreader::compareWith);
    }

    /** Returns nothing unless this node holds the catalog of a formed cluster. */
    private List<Integer> childrenOf(List<Integer> parents) {
        if (!catalog.charter().formed() || !catalog.replicasOf(Catalog.SHARD).contains(context.self())) {
            return List.of();
        }
        CatalogTree tree = CatalogTree.of(catalog);
        return catalog.members().stream()
                .map(Member::node)
                .filter(node -> parents.stream().anyMatch(parent -> tree.isChild(node, parent)))
                .toList();
    }

    /** A replica that is set aside falls silent, and the others may have a majority without it. */
    private void tellNeighbours() {
        if (epoch != catalog.epoch()) {
            epoch = catalog.epoch();
            replicas.statuses().stream()
                    .flatMap(replica -> replica.members().all().stream())
                    .distinct()
                    .filter(node -> node != context.self())
                    .forEach(spreader::compareWith);
        }
    }
}
