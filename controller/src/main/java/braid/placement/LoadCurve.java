package braid.placement;

import braid.shard.ShardLoad;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** How some load lies over the slots, and where to cut it. */
final class LoadCurve {
    private static final int HALVINGS = 20;

    /** Load that is spread evenly over some slots. With one slot it cannot be divided. */
    private record Stretch(long from, long to, double weight) {}

    private final List<Stretch> stretches;
    private final long[] starts;

    /** The load before each stretch, and then all of it. */
    private final double[] before;

    private LoadCurve(List<Stretch> stretches) {
        this.stretches = stretches;
        starts = stretches.stream().mapToLong(Stretch::from).toArray();
        before = new double[starts.length + 1];
        for (int i = 0; i < starts.length; i++) {
            before[i + 1] = before[i] + stretches.get(i).weight;
        }
    }

    static LoadCurve even(long slots) {
        return new LoadCurve(List.of(new Stretch(0, slots, 1)));
    }

    /** Takes the loads of shards in the order of their slots. */
    static LoadCurve of(List<ShardLoad> loads) {
        List<Stretch> stretches = new ArrayList<>();
        for (ShardLoad load : loads) {
            long[] at = load.quantiles();
            double share = (double) load.weight() / Math.max(1, at.length - 1);
            for (int i = 0; i + 1 < at.length; i++) {
                Stretch last = stretches.isEmpty() ? null : stretches.get(stretches.size() - 1);
                long from = last == null ? at[i] : Math.max(at[i], last.to);
                if (last != null && from > at[i + 1]) {
                    stretches.set(stretches.size() - 1, new Stretch(last.from, last.to, last.weight + share));
                } else {
                    stretches.add(new Stretch(from, Math.max(from + 1, at[i + 1]), share));
                }
            }
        }
        return new LoadCurve(stretches);
    }

    /** Returns the curve in which no slot has more than one of so many equal shares. No cut can relieve a slot that has. */
    LoadCurve cappedFor(int shares) {
        double rest = total();
        int others = shares;
        for (Stretch slot : stretches.stream()
                .filter(each -> each.to - each.from == 1)
                .sorted(Comparator.comparingDouble(Stretch::weight).reversed())
                .toList()) {
            if (others > 1 && slot.weight > rest / others && slot.weight < 0.99 * rest) {
                rest -= slot.weight;
                others--;
            }
        }
        double most = rest / others;
        return new LoadCurve(stretches.stream()
                .map(each ->
                        each.to - each.from == 1 ? new Stretch(each.from, each.to, Math.min(most, each.weight)) : each)
                .toList());
    }

    double total() {
        return before[starts.length];
    }

    double between(long from, long to) {
        return below(to) - below(from);
    }

    /**
     * Cuts some slots into parts, so that the highest load for a part's capacity is as low as it can be, and the others are even.
     * Returns where each begins, and then the end. Each has a slot, of which there must be enough.
     */
    long[] cut(long from, long to, double[] capacities) {
        double enough = between(from, to) / Arrays.stream(capacities).min().orElseThrow();
        double tooLittle = 0;
        for (int i = 0; i < HALVINGS; i++) {
            double middle = (tooLittle + enough) / 2;
            if (earliestCuts(from, to, capacities, middle)[0] == from) {
                enough = middle;
            } else {
                tooLittle = middle;
            }
        }
        long[] cuts = earliestCuts(from, to, capacities, enough);
        cuts[0] = from;
        double capacityLeft = Arrays.stream(capacities).sum();
        for (int i = 1; i < capacities.length; i++) {
            long start = cuts[i - 1];
            long even = nearest(start, to, below(start) + between(start, to) * capacities[i - 1] / capacityLeft);
            long latest = firstAbove(start, to + 1, below(start) + enough * capacities[i - 1]) - 1;
            cuts[i] = Math.min(
                    Math.max(Math.min(even, latest), Math.max(cuts[i], start + 1)), to - (capacities.length - i));
            capacityLeft -= capacities[i - 1];
        }
        return cuts;
    }

    /** Fills the parts from the last, each up to so much load for its capacity. */
    private long[] earliestCuts(long from, long to, double[] capacities, double most) {
        long[] cuts = new long[capacities.length + 1];
        cuts[capacities.length] = to;
        for (int i = capacities.length - 1; i >= 0; i--) {
            cuts[i] = firstAbove(from, cuts[i + 1], Math.nextDown(below(cuts[i + 1]) - most * capacities[i]));
        }
        return cuts;
    }

    private long nearest(long from, long to, double load) {
        long above = firstAbove(from, to, load);
        return load - below(above - 1) <= below(above) - load ? above - 1 : above;
    }

    /** Returns the first slot before which there is more than some load, or {@code to}. */
    private long firstAbove(long from, long to, double load) {
        long low = from;
        long high = to;
        while (low < high) {
            long middle = (low + high) / 2;
            if (below(middle) > load) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private double below(long slot) {
        int found = Arrays.binarySearch(starts, slot);
        int at = found >= 0 ? found : -found - 2;
        if (at < 0) {
            return 0;
        }
        Stretch stretch = stretches.get(at);
        return before[at] + stretch.weight * Math.min(1, (double) (slot - stretch.from) / (stretch.to - stretch.from));
    }
}
