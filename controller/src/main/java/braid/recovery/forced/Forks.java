package braid.recovery.forced;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.raft.Eras;
import java.util.List;
import java.util.Objects;

/**
 * Keeps apart two catalogs that a release up to 0.4.0 has recovered unknown to each other. Their epochs are counts, so neither
 * is known to be the later, and copies with the same count would mix their facts. Such nodes refuse each other's links,
 * and the one whose catalog has fewer replicas stops.
 */
public final class Forks {
    private final NodeContext context;
    private final CatalogCopy catalog;
    private long epoch;

    public Forks(NodeContext context, CatalogCopy catalog) {
        this.context = context;
        this.catalog = catalog;
        this.epoch = catalog.epoch();
    }

    /** Returns a checksum of each recovery of the catalog, unless its epoch is dated and so orders it among all others. */
    public static List<Integer> of(CatalogCopy catalog) {
        if (catalog.epoch() == 0 || Eras.isDated(catalog.epoch())) {
            return List.of();
        }
        return catalog.all(Schema.RECOVERY, "").stream()
                .filter(each -> each.recovery().shard() == Catalog.SHARD
                        && !each.recovery().isRestore())
                .map(each -> Objects.hash(each.recovery().stamp(), each.survivor()))
                .toList();
    }

    /** Of two catalogs with equally many replicas, one that has had a leader since the start ranks above one that has not. */
    public static int standingOf(CatalogCopy catalog) {
        Holding holding = catalog.holding(Catalog.SHARD);
        return 2 * (holding == null ? 0 : holding.replicas().size()) + (catalog.hasBeenCurrent() ? 1 : 0);
    }

    /** Reads a part of {@link #standingOf} from a greeting. */
    public static boolean hasBeenCurrent(Hello other) {
        return other.standing() % 2 != 0;
    }

    public void start() {
        Links links = context.peers().links();
        links.checkGreetings((link, other) -> check(other));
        catalog.onChange(() -> {
            if (epoch != catalog.epoch()) {
                epoch = catalog.epoch();
                links.review();
            }
        });
    }

    private void check(Hello other) {
        List<Integer> own = other.forks().isEmpty() ? List.of() : of(catalog);
        if (own.containsAll(other.forks()) || other.forks().containsAll(own)) {
            return;
        }
        if (other.standing() >= standingOf(catalog)) {
            context.loop().fail(conflict(other.node()));
        }
        // As a CONFLICT it would stop the other node too.
        throw new BraidException(
                ErrorCode.UNAVAILABLE,
                "Nodes %d and %d have histories from different forced recoveries."
                        .formatted(context.self(), other.node()));
    }

    private static BraidException conflict(int other) {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("This node and node %d have histories from forced recoveries that an earlier release made unknown to each"
                                + " other. Both may have acknowledged writes, and this node's is kept. Stop the nodes of the"
                                + " history that you do not want, and give them empty data folders.")
                        .formatted(other));
    }
}
