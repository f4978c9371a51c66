package braid.placement;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Schema.Holding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses preferred leaders. No data moves: only the order of replicas changes.
 *
 * <p>Shards on the same nodes cost far fewer messages and syncs under one leader than under three, so they form a bundle
 * that is led together, and what is evened out is the number of bundles that a node leads. In a small cluster that would
 * leave most of the machines following, so there each shard is a bundle of its own.
 */
final class PreferredLeaders {
    private static final int MIN_NODES_FOR_BUNDLES = 12;

    private final Map<Integer, List<List<Holding>>> ledBy = new TreeMap<>();

    private PreferredLeaders() {}

    static boolean formsBundles(int clusterSize) {
        return clusterSize >= MIN_NODES_FOR_BUNDLES;
    }

    /** Returns the holdings to change. Only the given nodes give or take. */
    static List<Holding> evenOut(Collection<Holding> holdings, List<Integer> nodes, int clusterSize) {
        Map<Object, List<Holding>> bundles = new LinkedHashMap<>();
        for (Holding holding : holdings) {
            if (holding.shard() != Catalog.SHARD && !holding.isMoving()) {
                Object bundle = formsBundles(clusterSize) ? new TreeSet<>(holding.replicas()) : holding.shard();
                bundles.computeIfAbsent(bundle, key -> new ArrayList<>()).add(holding);
            }
        }
        PreferredLeaders leaderships = new PreferredLeaders();
        nodes.forEach(node -> leaderships.ledBy.put(node, new ArrayList<>()));
        for (List<Holding> bundle : bundles.values()) {
            if (leaderships.ledBy.containsKey(nodesOf(bundle).get(0))) {
                leaderships.led(nodesOf(bundle).get(0)).add(bundle);
            }
        }
        int fewest = nodes.stream().mapToInt(leaderships::count).min().orElse(0);
        for (int node : nodes) {
            boolean relieved = true;
            while (relieved && leaderships.count(node) >= fewest + 2) {
                relieved = leaderships.relieve(node);
            }
        }
        return leaderships.changes();
    }

    /** Finds the nearest node that leads two fewer, and passes one bundle along each step of the way to it. */
    private boolean relieve(int busy) {
        record Step(int giver, List<Holding> bundle) {}
        Map<Integer, Step> reachedBy = new HashMap<>();
        ArrayDeque<Integer> frontier = new ArrayDeque<>(List.of(busy));
        while (!frontier.isEmpty()) {
            int node = frontier.remove();
            if (count(node) + 2 <= count(busy)) {
                for (int taker = node; taker != busy; ) {
                    Step step = requireNonNull(reachedBy.get(taker));
                    led(step.giver).remove(step.bundle);
                    led(taker).add(step.bundle);
                    taker = step.giver;
                }
                return true;
            }
            for (List<Holding> bundle : led(node)) {
                for (int next : nodesOf(bundle)) {
                    if (next != busy
                            && ledBy.containsKey(next)
                            && reachedBy.putIfAbsent(next, new Step(node, bundle)) == null) {
                        frontier.add(next);
                    }
                }
            }
        }
        return false;
    }

    /** A bundle shares its whole order, so that it also fails over to one node. */
    private List<Holding> changes() {
        List<Holding> changes = new ArrayList<>();
        ledBy.forEach((leader, bundles) -> {
            for (List<Holding> bundle : bundles) {
                List<Integer> order = new ArrayList<>(nodesOf(bundle));
                Collections.rotate(order, -order.indexOf(leader));
                bundle.stream()
                        .filter(holding -> !holding.replicas().equals(order))
                        .forEach(holding -> changes.add(Holding.at(holding.shard(), order)));
            }
        });
        return changes;
    }

    private int count(int node) {
        return led(node).size();
    }

    private List<List<Holding>> led(int node) {
        return requireNonNull(ledBy.get(node));
    }

    private static List<Integer> nodesOf(List<Holding> bundle) {
        return bundle.get(0).replicas();
    }
}
