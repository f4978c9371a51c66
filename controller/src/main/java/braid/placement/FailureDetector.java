package braid.placement;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Member;
import braid.metadata.ControlProtocol.Missing;
import braid.model.ClusterSettings;
import braid.peer.NodeContext;
import braid.replication.Replicas;
import java.util.Map;
import java.util.TreeMap;

/** Watches the few nodes with which this one shares shards, and tells the catalog of any that stays dead. */
public final class FailureDetector {
    private static final long LOOK_MICROS = 1_000_000;

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;

    /** Counted in looks rather than by the clock, so a node that was itself paused blames nobody. */
    private Map<Integer, Long> looksMissed = new TreeMap<>();

    public FailureDetector(NodeContext context, Replicas replicas, CatalogCopy catalog) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
    }

    public void start() {
        context.loop().every(LOOK_MICROS, this::look);
    }

    private void look() {
        Map<Integer, Long> missed = new TreeMap<>();
        for (int shard : replicas.shards()) {
            for (int node : catalog.replicasOf(shard)) {
                Member member = catalog.member(node);
                if (node != context.self()
                        && member != null
                        && !member.lost()
                        && !context.peers().isReachable(node)) {
                    missed.put(node, looksMissed.getOrDefault(node, 0L) + 1);
                }
            }
        }
        looksMissed = missed;
        ClusterSettings settings = catalog.settings();
        long patience = settings == null ? Long.MAX_VALUE : settings.replaceAfterMillis() * 1000 / LOOK_MICROS;
        missed.forEach((node, looks) -> {
            if (looks > patience) {
                var unused = context.leaders().callOnce(new Missing(node)); // If it fails, the next look repeats it.
            }
        });
    }
}
