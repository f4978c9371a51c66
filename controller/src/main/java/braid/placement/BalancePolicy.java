package braid.placement;

import braid.catalog.RangeMove.Successor;
import braid.catalog.Schema.Card;
import braid.metadata.UsageMeter.NodeUsage;
import braid.model.Words;
import braid.placement.RangePlanner.OpenShard;
import braid.placement.RangePlanner.Plan;
import braid.placement.RangePlanner.Site;
import braid.shard.write.ShardLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Says when ranges move, and why. Each replica set of the {@link Lineup} has one shard, or several with different leaders while one
 * would be too busy. Their loads follow the nodes' cores. It evens out only what has lasted for several readings.
 */
final class BalancePolicy {
    /** A shard that takes less than this, about 1,700 small writes a second, troubles no node. */
    static final long QUIET_WEIGHT = 512 << 10;

    /** By then a new shard has been measured for a whole period. It is just short of two readings, which are not evenly apart. */
    private static final long WARM_UP_MICROS = 3_900_000;

    static final long LASTING_MICROS = 5_500_000;

    private static final int PRESSED_PERCENT = 75;

    /** Where the partitions set the number of shards, there are so many times the fewest, so that cuts can still follow the load. */
    private static final double ROOM_TO_CUT = 1.25;

    /**
     * The cluster at one moment.
     *
     * @param nodes those that may hold replicas
     * @param shards the open ones, each by itself, in the order of their slots
     * @param usage of the nodes that are up and can save
     * @param loads of the shards that have a leader
     * @param mayEvenOut whether there is room for ended shards beyond those that cannot be avoided
     * @param isNew whether the cluster has just formed, so that its shards say nothing of its load
     * @param mostSlots those of a shard with as many partitions as it may have
     */
    record Reading(
            long micros,
            List<Card> nodes,
            List<OpenShard> shards,
            Map<Integer, NodeUsage> usage,
            Map<Integer, ShardLoad> loads,
            boolean mayEvenOut,
            boolean isNew,
            long mostSlots) {
        boolean isQuiet() {
            return loads.values().stream().allMatch(load -> load.weight() < QUIET_WEIGHT);
        }

        List<NodeUsage> usageOf(List<Integer> some) {
            return some.stream()
                    .map(node -> usage.getOrDefault(node, NodeUsage.NONE))
                    .toList();
        }

        boolean isPressed(OpenShard shard) {
            return usageOf(shard.nodes()).stream().anyMatch(node -> node.busyPercent() >= PRESSED_PERCENT);
        }

        ShardLoad loadOf(int shard) {
            return loads.getOrDefault(shard, ShardLoad.idle(shard));
        }

        long slots() {
            return shards.get(shards.size() - 1).to();
        }
    }

    record Move(List<Integer> ending, List<Successor> successors, String reason) {}

    private final Streaks<Integer> open = new Streaks<>();
    private final Streaks<Integer> silent = new Streaks<>();
    private final Imbalances uneven = new Imbalances();
    private final SplitPolicy splits = new SplitPolicy();
    private final RecentLoads recent = new RecentLoads();

    List<Move> next(Reading reading) {
        open.nextReading(reading.micros);
        silent.nextReading(reading.micros);
        uneven.nextReading(reading.micros);
        splits.nextReading(reading.micros);
        List<Integer> ids = reading.shards.stream().map(OpenShard::id).toList();
        long youngest = ids.stream().mapToLong(open::note).min().orElse(0);
        if (reading.nodes.isEmpty() || (youngest < WARM_UP_MICROS && !reading.isQuiet())) {
            return List.of();
        }
        List<List<Integer>> present =
                reading.shards.stream().map(OpenShard::nodes).toList();
        List<List<Integer>> sets = Lineup.choose(nodesToUse(reading, present), present);
        if (sets.isEmpty()) {
            return List.of();
        }
        List<OpenShard> shards = reading.shards;
        LoadCurve load = reading.isQuiet()
                ? LoadCurve.even(reading.slots())
                : LoadCurve.of(ids.stream().map(reading::loadOf).toList());
        boolean evensOut = reading.mayEvenOut
                && !reading.isQuiet()
                && reading.loads.keySet().containsAll(ids);
        recent.add(reading.loads);
        List<Site> sites = sitesOf(sets, shards, reading);
        RangePlanner planner = new RangePlanner(shards, sites, load, reading.mostSlots);
        Set<OpenShard> due = evensOut ? uneven.dueAmong(planner.farShards(), reading::isPressed) : Set.of();
        List<Plan> plans = planner.plan(Set.of());
        if (plans.isEmpty() && !due.isEmpty()) {
            plans = new RangePlanner(
                            shards,
                            sites,
                            LoadCurve.of(ids.stream().map(recent::meanOf).toList()),
                            reading.mostSlots)
                    .plan(due);
        }
        List<Move> moves = new ArrayList<>();
        plans.forEach(plan -> moves.add(new Move(plan.ending(), plan.successors(), reasonFor(plan, sets, reading))));
        moves.removeIf(move -> !isPossible(move, reading));
        return moves;
    }

    /** Leaves out the new nodes that stay silent, or one that died after joining would keep writes from all that joined with it. */
    private List<Card> nodesToUse(Reading reading, List<List<Integer>> present) {
        Set<Integer> usable = new HashSet<>(reading.usage.keySet());
        present.forEach(usable::addAll);
        return reading.nodes.stream()
                .filter(card -> usable.contains(card.node()) || silent.note(card.node()) < LASTING_MICROS)
                .toList();
    }

    private List<Site> sitesOf(List<List<Integer>> sets, List<OpenShard> shards, Reading reading) {
        Map<Set<Integer>, List<OpenShard>> bySet =
                shards.stream().collect(Collectors.groupingBy(shard -> Set.copyOf(shard.nodes())));
        List<List<Integer>> orders = new ArrayList<>();
        long weight =
                reading.loads.values().stream().mapToLong(ShardLoad::weight).sum();
        int fewest = (int) Math.ceil(ROOM_TO_CUT * reading.slots() / reading.mostSlots / sets.size());
        boolean hasDoubled = sets.size() >= 2 * bySet.size();
        for (List<Integer> set : sets) {
            List<OpenShard> own = bySet.getOrDefault(Set.copyOf(set), List.of());
            int count = own.isEmpty() || hasDoubled || reading.isNew
                    ? SplitPolicy.shardsAtFirst(weight / sets.size(), reading.usageOf(set))
                    : splits.shardsFor(
                            Set.copyOf(set),
                            sets.size() == 1,
                            reading.usageOf(set),
                            own.stream().map(OpenShard::id).map(reading::loadOf).toList());
            count = Math.max(Math.max(count, fewest), reading.mayEvenOut ? 0 : own.size());
            for (int shard = 0; shard < count; shard++) {
                List<Integer> order = new ArrayList<>(set);
                Collections.rotate(order, -shard * set.size() / count); // Neighbours share streams, and so a leader.
                orders.add(order);
            }
        }
        Map<Integer, Long> held = orders.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
        double usualCores = reading.usage.values().stream()
                .mapToInt(NodeUsage::cores)
                .average()
                .orElse(1);
        ToDoubleFunction<Integer> coresForEach = node ->
                (reading.usage.containsKey(node) ? reading.usage.get(node).cores() : usualCores)
                        / held.getOrDefault(node, 1L);
        return orders.stream()
                .map(order -> new Site(
                        order, order.stream().mapToDouble(coresForEach).min().orElseThrow()))
                .toList();
    }

    private static boolean isPossible(Move move, Reading reading) {
        return reading.loads.keySet().containsAll(move.ending)
                && move.successors.stream()
                        .allMatch(each -> reading.usage.keySet().containsAll(each.nodes()));
    }

    private static String reasonFor(Plan plan, List<List<Integer>> sets, Reading reading) {
        if (reading.isNew) {
            return "a new cluster needs only one shard for each replica set";
        }
        List<List<Integer>> present =
                reading.shards.stream().map(OpenShard::nodes).toList();
        if (plan.keepsSites()) {
            return String.format(Locale.ROOT, "a shard had %.1f times its share of the writes", plan.furthest());
        }
        List<Integer> coming = onlyIn(sets, present);
        List<Integer> leaving = onlyIn(present, sets);
        if (!leaving.isEmpty() || !coming.isEmpty()) {
            List<Integer> nodes = leaving.isEmpty() ? coming : leaving;
            return (leaving.isEmpty() ? "to give writes to " : "to take writes off ")
                    + (nodes.size() == 1 ? "node " : "nodes ")
                    + Words.ranges(nodes);
        }
        if (!sets.stream()
                .map(Set::copyOf)
                .collect(Collectors.toSet())
                .equals(present.stream().map(Set::copyOf).collect(Collectors.toSet()))) {
            return "the nodes formed other replica sets";
        }
        if (plan.successors().size() < plan.ending().size()) {
            return "the load stayed low";
        }
        return reading.isQuiet()
                        || reading.shards.stream().anyMatch(shard -> shard.to() - shard.from() > reading.mostSlots)
                ? "to make room for more partitions"
                : "a shard was too busy";
    }

    private static List<Integer> onlyIn(List<List<Integer>> sets, List<List<Integer>> others) {
        Set<Integer> nodes = new TreeSet<>();
        sets.forEach(nodes::addAll);
        others.forEach(set -> set.forEach(nodes::remove));
        return List.copyOf(nodes);
    }
}
