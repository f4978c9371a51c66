package braid.control;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Schema.Member;
import braid.peer.NodeContext;
import java.util.List;

/**
 * Keeps two catalogs from living side by side. The replicas of one that a forced recovery has left out can still elect a
 * leader, and would ask nobody. So each replica compares copies with those of its children that do not come to it.
 */
final class Lookout {
    private static final long LOOK_MICROS = 1_000_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Spreader spreader;
    private Edition edition = Edition.NONE;
    private List<Integer> children = List.of();

    Lookout(NodeContext context, CatalogCopy catalog, Spreader spreader) {
        this.context = context;
        this.catalog = catalog;
        this.spreader = spreader;
    }

    void start() {
        context.loop().execute(this::look);
        context.loop().every(LOOK_MICROS, this::look);
    }

    private void look() {
        if (!catalog.charter().formed() || !catalog.replicasOf(Catalog.SHARD).contains(context.self())) {
            return;
        }
        if (!edition.equals(catalog.edition())) {
            edition = catalog.edition();
            Tree tree = Tree.of(catalog);
            children = catalog.members().stream()
                    .map(Member::node)
                    .filter(node -> tree.isChild(node, context.self()))
                    .toList();
        }
        children.stream().filter(child -> !spreader.isPolledBy(child)).forEach(spreader::compareWith);
    }
}
