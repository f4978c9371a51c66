package braid.placement;

import braid.metadata.UsageMeter.NodeUsage;
import braid.shard.ShardLoad;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Says how many shards a replica set should have. One gives the shortest wait. With three, all its nodes lead. With more, each
 * node also applies entries and writes history on several cores.
 */
final class SplitPolicy {
    /** About 1,800,000 small writes a second, which is the most that one shard takes. */
    static final long FULL_WEIGHT = 540L << 20;

    /** About 500,000. A node that first leads under more than that leaves a backlog of a second, while it compiles that code. */
    static final long HEAVY_WEIGHT = 150L << 20;

    /** A tenfold burst of more than this would overwhelm one shard. */
    static final long GROWING_WEIGHT = FULL_WEIGHT / 9;

    /** A shard that is behind with less has a slow node, and more shards would not help. */
    private static final long LEAST_WEIGHT_BEHIND = HEAVY_WEIGHT / 10;

    private static final int BUSY_PERCENT = 85;
    private static final int ROOMY_PERCENT = 50;
    private static final int MOST_SHARDS = 12;
    private static final long LULL_AFTER_A_SPIKE_MICROS = 10_000_000;
    private static final long LONG_LULL_MICROS = 300_000_000;

    private final Streaks<Set<Integer>> busy = new Streaks<>();
    private final Streaks<Set<Integer>> high = new Streaks<>();
    private final Streaks<Set<Integer>> low = new Streaks<>();
    /** The last weight that was too much for one shard of a set, where that was not heavy. */
    private final Map<Set<Integer>, Long> tooMuch = new HashMap<>();

    /** The sets that were split for what has so far been one spike. Any other may have a lasting load, also if it is quiet just now. */
    private final Set<Set<Integer>> spiked = new HashSet<>();

    private final Map<Set<Integer>, Long> heavyAt = new HashMap<>();
    private long now;

    void nextReading(long micros) {
        Stream.of(busy, high, low).forEach(streaks -> streaks.nextReading(micros));
        heavyAt.values().removeIf(at -> micros - at > LONG_LULL_MICROS);
        now = micros;
    }

    /** Returns the number for a set that is about to get some weight. */
    static int shardsAtFirst(long weight, List<NodeUsage> usages) {
        return weight >= HEAVY_WEIGHT ? mostFor(usages) : 1;
    }

    /**
     * Once all its nodes lead, a heavy set splits further at once, since the burst may grow. A lone shard splits while that is cheap, or
     * when it must.
     *
     * @param isOnlySet whether the cluster has no other set
     * @param usages of the set's nodes, the leader first
     * @param loads of each of its shards
     */
    int shardsFor(Set<Integer> set, boolean isOnlySet, List<NodeUsage> usages, List<ShardLoad> loads) {
        int present = loads.size();
        int busiest = usages.stream().mapToInt(NodeUsage::busyPercent).max().orElseThrow();
        long weight = loads.stream().mapToLong(ShardLoad::weight).sum();
        boolean isBehind = loads.stream().anyMatch(ShardLoad::isBehind) && weight >= LEAST_WEIGHT_BEHIND;
        boolean needsMost = present >= set.size() ? weight >= HEAVY_WEIGHT : isOverwhelmed(weight, isBehind);
        if (needsMost && 2 * present <= mostFor(usages)) {
            if (heavyAt.put(set, now) == null) {
                spiked.add(set);
            } else {
                spiked.remove(set);
            }
            return mostFor(usages);
        }
        if (present < set.size()) {
            boolean isBusy = isBehind || (busiest >= BUSY_PERCENT && weight >= BalancePolicy.QUIET_WEIGHT);
            spiked.remove(set);
            boolean isGrowing = isOnlySet && weight >= GROWING_WEIGHT && weight < HEAVY_WEIGHT;
            if ((isGrowing || (isBusy && (isOnlySet || isLeaderTheLimit(usages, weight))))
                    && busy.note(set) >= BalancePolicy.LASTING_MICROS) {
                tooMuch.put(set, weight);
                return set.size();
            }
            tooMuch.remove(set);
            return 1;
        }
        // A short tick keeps a loop half busy at any load, so an idle loop is not required.
        boolean isLow = !isBehind
                && weight < (isOnlySet ? GROWING_WEIGHT * 7 / 8 : HEAVY_WEIGHT / 2)
                && (busiest < BUSY_PERCENT / 2 || weight < tooMuch.getOrDefault(set, HEAVY_WEIGHT) / 2);
        if (!isLow && high.note(set) >= BalancePolicy.LASTING_MICROS) {
            spiked.remove(set);
        }
        long lull = spiked.contains(set) ? LULL_AFTER_A_SPIKE_MICROS : LONG_LULL_MICROS;
        return isLow && low.note(set) >= lull ? 1 : present;
    }

    static boolean isOverwhelmed(long weight, boolean isBehind) {
        return weight >= (isBehind ? HEAVY_WEIGHT : FULL_WEIGHT);
    }

    /** Each node leads equally many. */
    private static int mostFor(List<NodeUsage> usages) {
        int cores = usages.stream().mapToInt(NodeUsage::cores).min().orElseThrow();
        return Math.max(1, Math.min(cores, MOST_SHARDS) / usages.size()) * usages.size();
    }

    /**
     * More shards cost every writer and proxy more batches. They do not help a set whose followers are busy as proxies or relays, or
     * whose nodes are busy with something other than writes, such as compiling.
     */
    private static boolean isLeaderTheLimit(List<NodeUsage> usages, long weight) {
        return weight >= LEAST_WEIGHT_BEHIND
                && usages.stream().skip(1).allMatch(follower -> follower.busyPercent() < ROOMY_PERCENT);
    }
}
