package braid.placement;

import static java.util.Objects.requireNonNull;

import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove.Successor;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the nodes for the shards that take changes, so that every node holds about as many. It goes by their count, not by their
 * load. The {@link PlacementPlanner} makes the choices, and this looks ahead to where they would end, since a move goes there in one step.
 * It reads no catalog, so any thread may use it.
 */
record ShardSpread(List<Member> members, List<Open> shards, IntPredicate isFit) {
    /** A plan that has not come to an end by then is taken as far as it has come. */
    private static final int MOST_ROUNDS = 1_000;

    /** A shard that takes changes, and its nodes. */
    record Open(ShardRange range, List<Integer> nodes) {}

    /** What is to become of one shard. */
    record Wanted(Open shard, List<Successor> successors) {
        int id() {
            return shard.range.shard();
        }

        boolean needsMove() {
            return successors.size() > 1
                    || !Set.copyOf(successors.get(0).nodes()).equals(Set.copyOf(shard.nodes));
        }

        String reason(List<Member> members) {
            List<Integer> draining = drainingAmong(shard.nodes, members);
            if (!draining.isEmpty()) {
                return "to drain " + Words.nodes(draining);
            }
            return successors.size() > 1 ? "too few shards for the nodes" : "to even out the nodes";
        }
    }

    static ShardSpread of(CatalogCopy catalog, IntPredicate isFit) {
        ShardMap map = catalog.shardMap();
        return new ShardSpread(
                List.copyOf(catalog.members()),
                map.now().shards().stream()
                        .map(shard -> new Open(
                                requireNonNull(map.range(shard)),
                                requireNonNull(catalog.holding(shard)).wanted()))
                        .toList(),
                isFit);
    }

    /** Cuts some slots into equal parts on the same nodes. */
    static List<Successor> cut(long from, long to, int parts, List<Integer> nodes) {
        return IntStream.range(0, parts)
                .mapToObj(part -> new Successor(
                        from + (to - from) * part / parts, from + (to - from) * (part + 1) / parts, nodes))
                .toList();
    }

    /** Returns the shards that a move can take off a draining node. One with a node that is down is better repaired by a copy. */
    Set<Integer> onDrainingNodes() {
        return shards.stream()
                .filter(shard -> !drainingAmong(shard.nodes, members).isEmpty()
                        && shard.nodes.stream().allMatch(isFit::test))
                .map(shard -> shard.range.shard())
                .collect(Collectors.toSet());
    }

    private static List<Integer> drainingAmong(List<Integer> nodes, List<Member> members) {
        return members.stream()
                .filter(member -> member.duty() == Schema.Duty.DRAINING && nodes.contains(member.node()))
                .map(Member::node)
                .toList();
    }

    /** Returns how many shards it takes for every node to have a replica. */
    int fewestShards() {
        return (int) ((members.stream().filter(Member::takesReplicas).count() + ReplicaSets.COPIES - 1)
                / ReplicaSets.COPIES);
    }

    /** Returns the shards that should change their nodes, or be split since there are too few. The widest are split first. */
    List<Wanted> plan() {
        int[] parts = new int[shards.size()];
        Arrays.fill(parts, 1);
        for (int count = shards.size(); count < fewestShards(); count++) {
            int widest = IntStream.range(0, parts.length)
                    .boxed()
                    .max(Comparator.comparingLong(
                            i -> (shards.get(i).range.to() - shards.get(i).range.from()) / parts[i]))
                    .orElseThrow();
            parts[widest]++;
        }
        List<Successor> placed = place(IntStream.range(0, parts.length)
                .mapToObj(
                        i -> cut(shards.get(i).range.from(), shards.get(i).range.to(), parts[i], shards.get(i).nodes))
                .flatMap(List::stream)
                .toList());
        List<Wanted> changes = new ArrayList<>();
        for (int i = 0, first = 0; i < parts.length; first += parts[i++]) {
            if (parts[i] > 1 || !placed.get(first).nodes().equals(shards.get(i).nodes)) {
                changes.add(new Wanted(shards.get(i), placed.subList(first, first + parts[i])));
            }
        }
        return changes;
    }

    /** Chooses the nodes for some adjacent successors, which take the place of the shards that have their slots. */
    List<Successor> placeAmongOthers(List<Successor> successors) {
        long from = successors.get(0).from();
        long to = successors.get(successors.size() - 1).to();
        Stream<Successor> others = shards.stream()
                .filter(shard -> !shard.range.overlaps(from, to))
                .map(shard -> new Successor(shard.range.from(), shard.range.to(), shard.nodes));
        return place(Stream.concat(others, successors.stream())
                        .sorted(Comparator.comparingLong(Successor::from))
                        .toList())
                .stream()
                .filter(placed -> from <= placed.from() && placed.to() <= to)
                .toList();
    }

    /** The planner takes shards with near numbers for neighbours, so here they go by their place in the order of the slots. */
    private List<Successor> place(List<Successor> inOrder) {
        List<Holding> holdings = new ArrayList<>();
        inOrder.forEach(each -> holdings.add(Holding.at(holdings.size(), each.nodes())));
        for (int round = 0; round < MOST_ROUNDS; round++) {
            List<Holding> changes =
                    new PlacementPlanner(members, holdings, isFit, shard -> true, node -> false, Set.of()).plan();
            if (changes.isEmpty()) {
                break;
            }
            changes.forEach(changed -> holdings.set(changed.shard(), Holding.at(changed.shard(), changed.wanted())));
        }
        return holdings.stream()
                .map(holding -> new Successor(
                        inOrder.get(holding.shard()).from(),
                        inOrder.get(holding.shard()).to(),
                        holding.replicas()))
                .toList();
    }
}
