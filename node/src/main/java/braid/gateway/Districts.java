package braid.gateway;

import braid.catalog.Catalog;
import braid.link.LinkProtocol.ReadBeat;
import braid.link.LinkProtocol.Time;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.WriteProtocol.District;
import braid.protocol.WriteProtocol.Routes;
import braid.shard.Shard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A district is a run of shards that share gateways and relays. A client needs one connection for each district, and a
 * node talks only to the nodes of its own, however large the cluster.
 */
public final class Districts {
    private static final int SHARDS = 96;
    private static final int FEWEST_GATEWAYS = 3;
    private static final int BEAT_FAN_OUT = 4;

    private Districts() {}

    public static int of(int shard) {
        return shard / SHARDS;
    }

    /** Reads the beat that this node follows: its district's first gateway's, and so on up a tree of districts. */
    public static CompletableFuture<Time> readBeat(NodeContext context, List<Shard> held) {
        int district = held.isEmpty() ? 0 : of(held.get(held.size() - 1).id());
        for (; ; district = (district - 1) / BEAT_FAN_OUT) {
            int node = gateways(context.catalog(), district).stream()
                    .filter(context.peers()::isReachable)
                    .findFirst()
                    .orElse(context.self());
            if (node != context.self()) {
                return context.peers().call(node, new ReadBeat());
            } else if (district == 0) {
                return CompletableFuture.completedFuture(new Time(context.loop().wallMicros()));
            }
        }
    }

    /**
     * Returns followers of the district's last shards, which have time to spare. Each gateway costs a message a tick to
     * every leader, so there are few; but more where there are more districts, since every writer talks to each.
     */
    private static List<Integer> gateways(Catalog catalog, int district) {
        int wanted = FEWEST_GATEWAYS * (of(catalog.shards() - 1) + 1);
        Set<Integer> nodes = new LinkedHashSet<>();
        int end = Math.min((district + 1) * SHARDS, catalog.shards());
        for (int shard = end - 1; shard >= district * SHARDS && nodes.size() < wanted; shard--) {
            List<Integer> replicas = catalog.replicasOf(shard);
            if (!replicas.isEmpty()) {
                nodes.add(replicas.get(Math.min(1, replicas.size() - 1)));
            }
        }
        return List.copyOf(nodes);
    }

    static Routes routes(NodeContext context) {
        Catalog catalog = context.catalog();
        if (catalog.shards() == 0) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The cluster is still waiting for its nodes.", 200);
        }
        List<District> districts = new ArrayList<>();
        for (int first = 0; first < catalog.shards(); first += SHARDS) {
            districts.add(new District(first, addresses(catalog, gateways(catalog, of(first)))));
        }
        return new Routes(districts, context.tickMicros());
    }

    public static List<String> addresses(Catalog catalog, Collection<Integer> nodes) {
        return nodes.stream().map(catalog::addressOf).filter(Objects::nonNull).toList();
    }
}
