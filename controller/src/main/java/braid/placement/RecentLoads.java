package braid.placement;

import braid.shard.ShardLoad;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The shards' loads in the last few readings. Cuts that were fitted to one reading would follow its noise. */
final class RecentLoads {
    private static final int READINGS = 3;

    private record Sample(long slot, double weight) {}

    private final ArrayDeque<Map<Integer, ShardLoad>> readings = new ArrayDeque<>();

    void add(Map<Integer, ShardLoad> loads) {
        readings.add(loads);
        if (readings.size() > READINGS) {
            readings.remove();
        }
    }

    ShardLoad meanOf(int shard) {
        List<ShardLoad> loads = readings.stream()
                .filter(reading -> reading.containsKey(shard))
                .map(reading -> reading.getOrDefault(shard, ShardLoad.idle(shard)))
                .toList();
        List<Sample> samples = loads.stream()
                .flatMap(load -> Arrays.stream(load.quantiles())
                        .mapToObj(slot -> new Sample(slot, (double) load.weight() / load.quantiles().length)))
                .sorted(Comparator.comparingLong(Sample::slot))
                .toList();
        if (samples.isEmpty()) {
            return ShardLoad.idle(shard);
        }
        long total = loads.stream().mapToLong(ShardLoad::weight).sum();
        long[] quantiles = new long[ShardLoad.SHARES + 1];
        double passed = 0;
        for (int share = 0, at = 0; share < quantiles.length; share++) {
            double wanted = (share + 0.5) * total / quantiles.length;
            while (at + 1 < samples.size() && passed + samples.get(at).weight < wanted) {
                passed += samples.get(at++).weight;
            }
            quantiles[share] = samples.get(at).slot;
        }
        return new ShardLoad(shard, total / loads.size(), quantiles, false);
    }
}
