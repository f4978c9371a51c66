package braid.proxy;

import braid.catalog.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shape of all routing. The open shards, in the order of their slots, are cut into <em>branches</em> that have at most {@code fanOut} leaders each, and
 * those are joined, at most {@code fanOut} at a time, until one branch has them all. A proxy of a branch sends to one
 * proxy of each branch below it, or at level 0 to the leaders.
 *
 * <p>It follows from the catalog alone. Nodes that disagree about it only send more messages.
 */
final class ProxyTree {
    /**
     * A run of shards, and the nodes that can serve it.
     *
     * @param leaders the preferred leaders of its shards
     * @param helpers all nodes that hold its shards, in the order in which they become its proxies
     * @param siblings how many branches its level has
     */
    record Branch(int level, List<Integer> shards, Set<Integer> leaders, List<Integer> helpers, int siblings) {
        int firstShard() {
            return shards.get(0);
        }
    }

    private final Map<Integer, String> zones = new HashMap<>();
    private final List<List<Branch>> levels = new ArrayList<>();
    private final List<Map<Integer, Branch>> byShard = new ArrayList<>();

    /** Makes the tree of a cluster that has formed. */
    ProxyTree(Catalog catalog, int fanOut) {
        catalog.members()
                .forEach(member -> zones.put(member.node(), member.card().zone()));
        List<Integer> shards = catalog.shardMap().now().shards();
        add(cut(shards, shards.stream().map(catalog::placeOf).toList(), fanOut));
        while (levels.get(top()).size() > 1) {
            add(join(levels.get(top()), fanOut));
        }
    }

    /** Returns the level of the branch that has all shards. */
    int top() {
        return levels.size() - 1;
    }

    Branch root() {
        return levels.get(top()).get(0);
    }

    /** A shard that is not open gets so little that any branch will do. */
    Branch branchOf(int shard, int level) {
        return byShard.get(level).getOrDefault(shard, levels.get(level).get(0));
    }

    String zoneOf(int node) {
        return zones.getOrDefault(node, "");
    }

    /** Reorders nodes as little as it takes for the zones to take turns. The loss of a zone then costs one silence. */
    List<Integer> inTurnsOfZones(List<Integer> nodes) {
        Map<String, Integer> turnsOfZone = new HashMap<>();
        Map<Integer, Integer> turns = new HashMap<>();
        nodes.forEach(node -> turns.put(node, turnsOfZone.merge(zoneOf(node), 1, Integer::sum)));
        return nodes.stream().sorted(Comparator.comparing(turns::get)).toList();
    }

    /** Returns the proxy for each sender. None gets more than its share of them, and within that a sender stays in its zone. */
    Map<Integer, Integer> deal(List<Integer> senders, List<Integer> proxies) {
        Map<Integer, Integer> dealt = new HashMap<>();
        Map<Integer, Integer> taken = new HashMap<>();
        int share = divideUp(senders.size(), Math.max(1, proxies.size()));
        for (boolean anyZone : List.of(false, true)) {
            for (int sender : senders) {
                proxies.stream()
                        .filter(proxy -> !dealt.containsKey(sender) && taken.getOrDefault(proxy, 0) < share)
                        .filter(proxy -> anyZone || zoneOf(proxy).equals(zoneOf(sender)))
                        .min(Comparator.comparing(proxy -> taken.getOrDefault(proxy, 0)))
                        .ifPresent(proxy -> {
                            dealt.put(sender, proxy);
                            taken.merge(proxy, 1, Integer::sum);
                        });
            }
        }
        return dealt;
    }

    private void add(List<Branch> level) {
        Map<Integer, Branch> branches = new HashMap<>();
        level.forEach(branch -> branch.shards.forEach(shard -> branches.put(shard, branch)));
        levels.add(level);
        byShard.add(branches);
    }

    /** Cuts the shards into as few runs as will do, with about equally many leaders. */
    private List<Branch> cut(List<Integer> shards, List<List<Integer>> replicas, int fanOut) {
        int all = holders(replicas, 0).size();
        int each = divideUp(all, divideUp(all, fanOut));
        List<Integer> bounds = new ArrayList<>(List.of(0));
        Set<Integer> leaders = new HashSet<>();
        for (int shard = 0; shard < replicas.size(); shard++) {
            List<Integer> leader = replicas.get(shard).stream().limit(1).toList();
            if (leaders.addAll(leader) && leaders.size() > each) {
                bounds.add(shard);
                leaders.retainAll(leader);
            }
        }
        bounds.add(replicas.size());
        return listOf(bounds.size() - 1, i -> {
            List<List<Integer>> run = replicas.subList(bounds.get(i), bounds.get(i + 1));
            // No commit waits for a third replica, and it is the last to take over from a leader.
            List<Integer> helpers = Stream.of(2, 1, 0)
                    .flatMap(place -> inTurnsOfZones(List.copyOf(holders(run, place))).stream())
                    .distinct()
                    .toList();
            return new Branch(
                    0, shards.subList(bounds.get(i), bounds.get(i + 1)), holders(run, 0), helpers, bounds.size() - 1);
        });
    }

    private List<Branch> join(List<Branch> below, int fanOut) {
        int count = divideUp(below.size(), fanOut);
        return listOf(
                count, i -> parentOf(below.subList(i * below.size() / count, (i + 1) * below.size() / count), count));
    }

    /** Takes helpers from each child in turn, but not from the front, where the child finds its own. */
    private Branch parentOf(List<Branch> children, int siblings) {
        Set<Integer> leaders = new LinkedHashSet<>();
        Map<Integer, Integer> ranks = new HashMap<>();
        for (Branch child : children) {
            leaders.addAll(child.leaders);
            List<Integer> helpers = new ArrayList<>(child.helpers);
            Collections.rotate(helpers, -divideUp(helpers.size(), 6));
            IntStream.range(0, helpers.size()).forEach(rank -> ranks.putIfAbsent(helpers.get(rank), rank));
        }
        List<Integer> helpers = ranks.keySet().stream()
                .sorted(Comparator.<Integer, Boolean>comparing(leaders::contains)
                        .thenComparing(ranks::get)
                        .thenComparing(node -> node))
                .toList();
        return new Branch(
                levels.size(),
                children.stream().flatMap(child -> child.shards.stream()).toList(),
                leaders,
                inTurnsOfZones(helpers),
                siblings);
    }

    /**
     * Returns the nodes that have this place, or else the last, among the replicas of the shards. The last shard comes
     * first, since the nodes of the first ones also hold the catalog.
     */
    private static Set<Integer> holders(List<List<Integer>> replicas, int place) {
        Set<Integer> nodes = new LinkedHashSet<>();
        for (int shard = replicas.size() - 1; shard >= 0; shard--) {
            List<Integer> ofShard = replicas.get(shard);
            if (!ofShard.isEmpty()) {
                nodes.add(ofShard.get(Math.min(place, ofShard.size() - 1)));
            }
        }
        return nodes;
    }

    private static List<Branch> listOf(int count, IntFunction<Branch> branch) {
        return IntStream.range(0, count).mapToObj(branch).toList();
    }

    /** Returns a quotient rounded up, and at least 1. */
    static int divideUp(int dividend, int divisor) {
        return Math.max(1, (dividend + divisor - 1) / divisor);
    }
}
