package braid.proxy;

import braid.link.Link;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Where this node passes batches on to. A way stays in one zone if it can, so the loss of another zone breaks none that
 * is in use.
 */
final class Ways {
    /**
     * The ways into one district.
     *
     * @param ownStop the last stop on the way there that this node can be itself
     * @param junctions in the order in which to try them, like the proxies
     */
    private record Into(Stop ownStop, List<Integer> junctions, List<Integer> proxies) {}

    private final NodeContext context;
    private final Districts districts;
    private final Int2ObjectHashMap<Into> byDistrict = new Int2ObjectHashMap<>();

    Ways(NodeContext context, Districts districts) {
        this.context = context;
        this.districts = districts;
        context.catalog().onChange(byDistrict::clear);
    }

    /** Returns the stop that this node is for a shard, when it was sent to as this one. It does not pass to itself. */
    Stop stopFor(int shard, Stop sentTo) {
        if (sentTo == Stop.PROXY
                || !context.isLarge()
                || shard < 0
                || shard >= context.catalog().shards()) {
            return Stop.PROXY;
        }
        Stop own = into(shard).ownStop;
        return own.compareTo(sentTo) > 0 ? own : sentTo;
    }

    /** Returns the junction on the way to a shard, or {@link Leaders#UNKNOWN}. */
    int junctionTo(int shard) {
        return firstThatAnswers(into(shard).junctions);
    }

    /** Returns the proxy on the way to a shard, or {@link Leaders#UNKNOWN}. */
    int proxyTo(int shard) {
        return firstThatAnswers(into(shard).proxies);
    }

    private Into into(int shard) {
        return byDistrict.computeIfAbsent(Districts.of(shard), this::plan);
    }

    private Into plan(int district) {
        List<Integer> junctions = districts.junctionsFor(district);
        List<Integer> proxies = districts.rolesOf(district).proxies();
        int self = context.self();
        return new Into(
                proxies.contains(self) ? Stop.PROXY : junctions.contains(self) ? Stop.JUNCTION : Stop.ENTRANCE,
                inOrder(junctions, rankAmong(Stop.ENTRANCE)),
                inOrder(proxies, rankAmong(Stop.JUNCTION)));
    }

    /** Senders take turns at the first choice. They fall back at random, or a lost node's load would all go to one other. */
    private List<Integer> inOrder(List<Integer> nodes, int turn) {
        List<Integer> near = nodes.stream().filter(this::isNear).toList();
        List<Integer> best = near.isEmpty() ? nodes : near;
        List<Integer> order = new ArrayList<>(nodes);
        Collections.shuffle(order, new Random(0x9E37_79B9_7F4A_7C15L * context.self()));
        order.sort(Comparator.comparing((Integer node) -> !node.equals(best.get(turn % best.size())))
                .thenComparing(node -> !isNear(node)));
        return order;
    }

    private int rankAmong(Stop stop) {
        int rank = districts.all(stop).stream().filter(this::isNear).toList().indexOf(context.self());
        return rank >= 0 ? rank : context.self();
    }

    private boolean isNear(int node) {
        return districts.shareZone(node, context.self());
    }

    private int firstThatAnswers(List<Integer> nodes) {
        for (int node : nodes) {
            Link link = context.peers().to(node);
            if ((link != null && link.remote() != null) || context.peers().isReachable(node)) {
                return node;
            }
        }
        return Leaders.UNKNOWN;
    }
}
