package braid.placement;

import static java.util.Objects.requireNonNull;

import braid.catalog.Schema.Card;
import braid.catalog.Schema.Holding;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the replica sets that take writes. The present ones stay for as long as they are as good as a new cluster's would be.
 * Otherwise those that share no node stay, and the other nodes form new ones. So one step always reaches a lineup that stays.
 */
final class Lineup {
    private final Map<Integer, Card> cards = new TreeMap<>();
    private final List<List<Integer>> fresh;
    private final long zonesOfASet;
    private final long foundersOfASet;

    private Lineup(List<Card> nodes) {
        nodes.forEach(card -> cards.put(card.node(), card));
        fresh = setsOf(nodes);
        zonesOfASet = fresh.stream().mapToLong(this::zonesOf).min().orElse(0);
        foundersOfASet = PreferredLeaders.formsBundles(nodes.size())
                ? fresh.stream().mapToLong(Lineup::foundersOf).max().orElse(0)
                : ReplicaSets.COPIES;
    }

    /** Takes the nodes that may hold replicas, and those of each open shard. A set has its preferred leader first. */
    static List<List<Integer>> choose(List<Card> nodes, List<List<Integer>> present) {
        return new Lineup(nodes).choose(distinct(present));
    }

    private List<List<Integer>> choose(List<List<Integer>> present) {
        List<List<Integer>> sound = present.stream().filter(this::isSound).toList();
        if (isAsGoodAsFresh(sound)) {
            return sound;
        }
        Set<Integer> taken = new HashSet<>();
        List<List<Integer>> kept = new ArrayList<>();
        for (List<Integer> set : sound) {
            int left = cards.size() - taken.size() - set.size();
            if (Collections.disjoint(set, taken) && (left == 0 || left >= ReplicaSets.COPIES)) {
                kept.add(set);
                taken.addAll(set);
            }
        }
        kept.addAll(setsOf(cards.values().stream()
                .filter(card -> !taken.contains(card.node()))
                .toList()));
        return isAsGoodAsFresh(kept) ? kept : fresh;
    }

    private boolean isAsGoodAsFresh(List<List<Integer>> sets) {
        return sets.size() == fresh.size()
                && sets.stream().allMatch(this::isSound)
                && sets.stream().flatMap(List::stream).distinct().count() == cards.size();
    }

    private boolean isSound(List<Integer> set) {
        return set.size() == Math.min(ReplicaSets.COPIES, cards.size())
                && cards.keySet().containsAll(set)
                && zonesOf(set) >= zonesOfASet
                && foundersOf(set) <= foundersOfASet;
    }

    /** The founders hold the catalog. In different sets, the loss of its majority stops no writes. */
    private static long foundersOf(List<Integer> set) {
        return set.stream().filter(node -> node < ReplicaSets.COPIES).count();
    }

    private long zonesOf(List<Integer> set) {
        return set.stream()
                .map(node -> requireNonNull(cards.get(node)).zone())
                .distinct()
                .count();
    }

    private static List<List<Integer>> setsOf(List<Card> nodes) {
        List<List<Integer>> sets = setsOf(nodes, PreferredLeaders.formsBundles(nodes.size()));
        // Where zones differ much in size, a leader may find its followers elsewhere, and leave its neighbours without
        // a set.
        return sets.stream().flatMap(List::stream).distinct().count() == nodes.size() ? sets : setsOf(nodes, false);
    }

    private static List<List<Integer>> setsOf(List<Card> nodes, boolean oneLeadsAll) {
        return distinct(ReplicaSets.place(nodes, nodes.size(), oneLeadsAll).stream()
                .map(Holding::replicas)
                .toList());
    }

    private static List<List<Integer>> distinct(List<List<Integer>> sets) {
        Set<Set<Integer>> seen = new HashSet<>();
        return sets.stream().filter(set -> seen.add(Set.copyOf(set))).toList();
    }
}
