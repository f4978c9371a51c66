package braid.monitor;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The tree down which the reporter's questions travel. It is the same for every question, so watching adds only a few
 * links to any node.
 *
 * <p>Nodes stand in the order of their shards, each leader before its followers. The first of every three passes
 * questions on to the other two, over links that replication has anyway. The first of every sixty passes them to the
 * twenty threes, and so on.
 */
final class ProbeTree {
    static final int BRANCHES = 20;

    private static final int REPLICA_SET = 3;

    private final List<Integer> order;
    private final Map<Integer, Integer> places = new HashMap<>();

    ProbeTree(CatalogCopy catalog) {
        Set<Integer> nodes = new LinkedHashSet<>();
        catalog.holdings().stream()
                .filter(holding -> holding.shard() != Catalog.SHARD)
                .forEach(holding -> nodes.addAll(holding.replicas()));
        catalog.members().forEach(member -> nodes.add(member.node()));
        order = List.copyOf(nodes);
        order.forEach(node -> places.put(node, places.size()));
    }

    /** Returns the nodes on the way to one, ending with that one. */
    List<Integer> to(int node) {
        List<Integer> way = new ArrayList<>(List.of(node));
        Integer place = places.get(node);
        for (int span = 1; place != null && order.size() > span * BRANCHES; ) {
            span *= span == 1 ? REPLICA_SET : BRANCHES;
            Integer first = order.get(place - place % span);
            if (!way.contains(first)) {
                way.add(0, first);
            }
        }
        return way;
    }
}
