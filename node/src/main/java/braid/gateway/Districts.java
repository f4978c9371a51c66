package braid.gateway;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.District;
import braid.protocol.WriteProtocol.Routes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * A district is a run of shards that share gateways and relays. A client needs one connection for each district, and a
 * node talks only to the nodes of its own, however large the cluster.
 */
public final class Districts {
    private static final int SHARDS = 96;

    private Districts() {}

    public static int of(int shard) {
        return shard / SHARDS;
    }

    /** Names the replicas of each district's last shard as its gateways: three nodes, in three zones. */
    static Routes routes(NodeContext context) {
        Catalog catalog = context.catalog();
        if (catalog.shards() == 0) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
        }
        List<District> districts = new ArrayList<>();
        for (int first = 0; first < catalog.shards(); first += SHARDS) {
            int last = Math.min(first + SHARDS, catalog.shards()) - 1;
            districts.add(new District(first, addresses(catalog, catalog.replicasOf(last))));
        }
        return new Routes(districts, context.tickMicros());
    }

    public static List<String> addresses(Catalog catalog, Collection<Integer> nodes) {
        return nodes.stream().map(catalog::addressOf).filter(Objects::nonNull).toList();
    }
}
