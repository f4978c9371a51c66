package braid.model;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The one shard that has each slot at some stamp. It never changes, so any thread may read it. */
public final class Owners implements SlotShards {
    /** The first slot of each run, and then the slot after the last. */
    private final long[] starts;

    private final int[] owners;
    private final List<Integer> shards;
    private final boolean areFounding;

    /** Gives each slot to the first of some ranges that has it. Together they have every slot from 0 to their last. */
    Owners(List<ShardRange> oldestFirst) {
        TreeMap<Long, Integer> runs = new TreeMap<>(Map.of(0L, -1));
        for (int i = oldestFirst.size() - 1; i >= 0; i--) {
            ShardRange range = oldestFirst.get(i);
            runs.put(range.to(), runs.floorEntry(range.to()).getValue());
            runs.subMap(range.from(), range.to()).clear();
            runs.put(range.from(), range.shard());
        }
        starts = runs.keySet().stream().mapToLong(Long::longValue).toArray();
        owners = runs.values().stream()
                .limit(runs.size() - 1L)
                .mapToInt(Integer::intValue)
                .toArray();
        shards = Arrays.stream(owners).distinct().boxed().toList();
        areFounding = oldestFirst.stream().allMatch(ShardRange::hasFoundingSlots);
    }

    /** Returns the shards in the order of their slots. */
    public List<Integer> shards() {
        return shards;
    }

    public int shardAt(long slot) {
        return owners[runAt(slot)];
    }

    public int shardOf(Table table, int partition) {
        return areFounding ? table.foundingShardOf(partition) : shardAt(table.slotOf(partition));
    }

    @Override
    public void forEachIn(long from, long to, Visitor visitor) {
        for (int run = runAt(from); from < to && run < owners.length && starts[run] < to; run++) {
            visitor.accept(owners[run], Math.max(from, starts[run]), Math.min(to, starts[run + 1]));
        }
    }

    private int runAt(long slot) {
        int found = Arrays.binarySearch(starts, slot);
        return found >= 0 ? found : -found - 2;
    }
}
