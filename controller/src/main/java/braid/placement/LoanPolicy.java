package braid.placement;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which shards a leader passes on for the sake of its load. The taker should end up less full than the giver was. */
final class LoanPolicy {
    /** A node lends once so many percent of its machine, or of its loop, are in use. */
    static final int FULL_PERCENT = 75;

    /** A loan ends once its lender would be no fuller than this with it. */
    private static final int CALM_PERCENT = 55;

    /** A smaller difference between two nodes may be chance. */
    private static final int LEAST_GAP_PERCENT = 15;

    /** Holding a shard costs at least this part of what leading it adds. Measured, it is about half. */
    private static final double PART_FOR_HOLDING = 0.3;

    /**
     * A shard of which this node has a replica.
     *
     * @param weight how much it is written, on any scale
     * @param replicas without any loan, the preferred leader first
     * @param mayGo whether this node leads it, and has for a while
     */
    record Held(int shard, long weight, List<Integer> replicas, boolean isLed, boolean mayGo) {}

    private LoanPolicy() {}

    /**
     * Returns the new leader of some shards, at most one shard for each node.
     *
     * @param percents how full this node is, and the others that could lead
     */
    static Map<Integer, Integer> choose(int self, List<Held> held, Map<Integer, Integer> percents) {
        int own = percents.getOrDefault(self, 0);
        double all = Math.max(
                1,
                held.stream()
                        .mapToDouble(shard -> shard.weight * (PART_FOR_HOLDING + (shard.isLed ? 1 : 0)))
                        .sum());
        double left = own;
        Map<Integer, Integer> takers = new HashMap<>(percents);
        takers.remove(self);
        Map<Integer, Integer> chosen = new HashMap<>();
        for (Held shard : held.stream()
                .filter(Held::mayGo)
                .sorted(Comparator.comparingLong(Held::weight).reversed())
                .toList()) {
            double cost = own * shard.weight / all;
            int lender = shard.replicas.get(0);
            int freest = shard.replicas.stream()
                    .filter(takers::containsKey)
                    .min(Comparator.comparing(takers::get))
                    .orElse(self);
            if (takers.getOrDefault(lender, 100) + cost <= CALM_PERCENT) {
                chosen.put(shard.shard, lender);
                takers.remove(lender);
            } else if (own >= FULL_PERCENT
                    && shard.weight > 0
                    && left - takers.getOrDefault(freest, 100) > Math.max(LEAST_GAP_PERCENT, cost)) {
                chosen.put(shard.shard, freest);
                takers.remove(freest);
                left -= cost;
            }
        }
        return chosen;
    }
}
