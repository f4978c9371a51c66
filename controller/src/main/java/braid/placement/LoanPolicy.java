package braid.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which shards a leader passes on for the sake of its load. It takes each to cost its share of all that the leader's machine does, which is
 * too much. So the taker ends up less full than the giver was, and no shard goes back and forth.
 */
final class LoanPolicy {
    /** A node lends once so many percent of its machine, or of its loop, are in use. */
    static final int FULL_PERCENT = 75;

    /** A loan ends once its lender would be no fuller than this with it. */
    private static final int CALM_PERCENT = 55;

    /** A smaller difference between two nodes may be chance. */
    private static final int LEAST_GAP_PERCENT = 20;

    /**
     * A shard that this node leads.
     *
     * @param weight how much it is written, on any scale
     * @param replicas without any loan, the preferred leader first
     */
    record Led(int shard, long weight, List<Integer> replicas) {}

    private LoanPolicy() {}

    /**
     * Returns the new leader of some shards, at most one shard for each node.
     *
     * @param percents how full this node is, and the others that could lead
     */
    static Map<Integer, Integer> choose(int self, List<Led> led, Map<Integer, Integer> percents) {
        int own = percents.getOrDefault(self, 0);
        double all = Math.max(1, led.stream().mapToLong(Led::weight).sum());
        double left = own;
        Map<Integer, Integer> takers = new HashMap<>(percents);
        takers.remove(self);
        Map<Integer, Integer> chosen = new HashMap<>();
        List<Led> busiestFirst = new ArrayList<>(led);
        busiestFirst.sort(Comparator.comparingLong(Led::weight).reversed());
        for (Led shard : busiestFirst) {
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
