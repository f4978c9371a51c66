package braid.placement;

import braid.catalog.Schema.Card;
import braid.catalog.Schema.Holding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Places a new cluster's shards. Nodes form replica sets of three from different zones, and the last replica set takes
 * the one or two left over. A replica set holds a run of shards, so most nodes have just two peers. One of its nodes
 * leads them all, from a different zone than in the replica set before, except in a small cluster (see {@link
 * PreferredLeaders}).
 */
public final class ReplicaSets {
    public static final int COPIES = 3;

    private ReplicaSets() {}

    public static List<Holding> place(List<Card> nodes, int shards) {
        return place(nodes, shards, PreferredLeaders.formsBundles(nodes.size()));
    }

    /** Unless one node of a replica set {@code leadsAll}, each node leads some shards. */
    static List<Holding> place(List<Card> nodes, int shards, boolean leadsAll) {
        List<Card> order = acrossZones(nodes);
        if (leadsAll && nodes.stream().anyMatch(node -> node.node() < COPIES)) {
            partFounders(order);
        }
        Map<String, Card> zones = new TreeMap<>();
        nodes.forEach(node -> zones.put(node.zone(), node));
        int[] followed = new int[order.size()];
        List<Holding> holdings = new ArrayList<>();
        for (int at = 0; at < order.size(); at++) {
            int replicaSet = at / COPIES;
            boolean inFullReplicaSet = replicaSet < order.size() / COPIES - 1 || order.size() % COPIES == 0;
            int leader = inFullReplicaSet && leadsAll ? replicaSet * COPIES + replicaSet % COPIES : at;
            List<Integer> replicas = replicasLedBy(leader, order, zones.values(), followed);
            int end = (int) ((at + 1L) * shards / order.size());
            while (holdings.size() < end) {
                holdings.add(Holding.at(holdings.size(), replicas));
            }
        }
        PreferredLeaders.evenOut(
                        List.copyOf(holdings), nodes.stream().map(Card::node).toList(), nodes.size())
                .forEach(holding -> holdings.set(holding.shard(), holding));
        return holdings;
    }

    /** Orders nodes so that each three come from the three zones that have the most left. */
    private static List<Card> acrossZones(List<Card> nodes) {
        Map<String, ArrayDeque<Card>> byZone = new TreeMap<>();
        nodes.forEach(node ->
                byZone.computeIfAbsent(node.zone(), zone -> new ArrayDeque<>()).add(node));
        List<Card> order = new ArrayList<>();
        while (order.size() < nodes.size()) {
            List<Card> replicaSet = order.subList(order.size() - order.size() % COPIES, order.size());
            order.add(byZone.values().stream()
                    .filter(zone -> !zone.isEmpty())
                    .min(Comparator.<ArrayDeque<Card>>comparingLong(zone -> inZone(replicaSet, zone.element()))
                            .thenComparingInt(zone -> -zone.size())
                            .thenComparingInt(zone -> zone.element().node()))
                    .orElseThrow()
                    .remove());
        }
        return order;
    }

    /** The first three nodes hold the catalog. In three replica sets, the loss of its majority stops no shard. */
    private static void partFounders(List<Card> order) {
        for (int founder = 1; founder < COPIES; founder++) {
            int inLaterReplicaSet =
                    (COPIES - founder) * COPIES + founder; // Where it follows, as it would in the first.
            if (order.get(founder).zone().equals(order.get(inLaterReplicaSet).zone())) {
                Collections.swap(order, founder, inLaterReplicaSet);
            }
        }
    }

    /**
     * Takes the next nodes around the leader's replica set, and looks beyond it only for a zone that the replica set
     * lacks. {@code zones} has a node of each.
     */
    private static List<Integer> replicasLedBy(int leader, List<Card> order, Collection<Card> zones, int[] followed) {
        int lastReplicaSet = Math.max(0, order.size() / COPIES - 1);
        int first = Math.min(leader / COPIES, lastReplicaSet) * COPIES;
        int size = first == lastReplicaSet * COPIES ? order.size() - first : COPIES;
        List<Card> chosen = new ArrayList<>(List.of(order.get(leader)));
        while (chosen.size() < Math.min(COPIES, order.size())) {
            Comparator<Integer> best = Comparator.<Integer>comparingLong(at -> inZone(chosen, order.get(at)))
                    .thenComparingInt(at ->
                            at >= first && at < first + size ? Math.floorMod(at - leader, size) : size + followed[at]);
            long fewest =
                    zones.stream().mapToLong(zone -> inZone(chosen, zone)).min().orElseThrow();
            IntPredicate isFree = at -> !chosen.contains(order.get(at));
            int next = IntStream.range(first, Math.min(first + size, order.size()))
                    .filter(isFree.and(at -> inZone(chosen, order.get(at)) == fewest))
                    .boxed()
                    .min(best)
                    .or(() -> IntStream.range(0, order.size())
                            .filter(isFree)
                            .boxed()
                            .min(best))
                    .orElseThrow();
            followed[next]++;
            chosen.add(order.get(next));
        }
        return chosen.stream().map(Card::node).toList();
    }

    private static long inZone(List<Card> nodes, Card like) {
        return nodes.stream().filter(node -> node.zone().equals(like.zone())).count();
    }
}
