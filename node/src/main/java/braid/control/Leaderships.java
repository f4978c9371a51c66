package braid.control;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Schema.Holding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Evens out how many shards each node is preferred to lead. No data moves: only the order of replicas changes. */
final class Leaderships {
    private final Map<Integer, List<Holding>> ledBy = new TreeMap<>();
    private final Map<Integer, Holding> changed = new TreeMap<>();

    private Leaderships() {}

    /** Returns the holdings to change. Only the given nodes give or take. */
    static List<Holding> evenOut(Collection<Holding> holdings, List<Integer> nodes) {
        Leaderships leaderships = new Leaderships();
        nodes.forEach(node -> leaderships.ledBy.put(node, new ArrayList<>()));
        for (Holding holding : holdings) {
            List<Holding> led = leaderships.ledBy.get(holding.replicas().get(0));
            if (led != null && holding.shard() != Catalog.SHARD && !holding.isMoving()) {
                led.add(holding);
            }
        }
        int fewest = nodes.stream().mapToInt(leaderships::count).min().orElse(0);
        for (int node : nodes) {
            boolean relieved = true;
            while (relieved && leaderships.count(node) >= fewest + 2) {
                relieved = leaderships.relieve(node);
            }
        }
        return List.copyOf(leaderships.changed.values());
    }

    /** Finds the nearest node that leads two fewer, and passes one shard along each step of the way to it. */
    private boolean relieve(int busy) {
        Map<Integer, Holding> reachedBy = new HashMap<>();
        ArrayDeque<Integer> frontier = new ArrayDeque<>(List.of(busy));
        while (!frontier.isEmpty()) {
            int node = frontier.remove();
            if (count(node) + 2 <= count(busy)) {
                for (int taker = node; taker != busy; ) {
                    taker = pass(requireNonNull(reachedBy.get(taker)), taker);
                }
                return true;
            }
            for (Holding holding : led(node)) {
                for (int next : holding.replicas()) {
                    if (next != busy && ledBy.containsKey(next) && reachedBy.putIfAbsent(next, holding) == null) {
                        frontier.add(next);
                    }
                }
            }
        }
        return false;
    }

    /** Returns the node that gave. */
    private int pass(Holding holding, int taker) {
        int giver = holding.replicas().get(0);
        List<Integer> replicas = new ArrayList<>(holding.replicas());
        Collections.swap(replicas, 0, replicas.indexOf(taker));
        Holding next = Holding.at(holding.shard(), replicas);
        led(giver).remove(holding);
        led(taker).add(next);
        changed.put(next.shard(), next);
        return giver;
    }

    private int count(int node) {
        return led(node).size();
    }

    private List<Holding> led(int node) {
        return requireNonNull(ledBy.get(node));
    }
}
