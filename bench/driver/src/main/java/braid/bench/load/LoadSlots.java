package braid.bench.load;

import braid.bench.workload.Workload.Load;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which partition each busy slot of a load holds, at every time. The whole history is drawn in advance and never
 * changes, so writers that are at different times, or in different processes, agree on it.
 */
final class LoadSlots {
    private final Load load;
    /** For each slot, its tenants in order: the number of the churn that brought one, then its partition. */
    private final long[][] tenants;
    /** For each slot, the tenancy that some thread last asked about. Any is right for its time, so races do no harm. */
    private final Tenancy[] recent;

    /** A partition holds a slot from one churn until before another. */
    private record Tenancy(long from, long until, int partition) {}

    LoadSlots(Load load, int partitions, RandomGenerator random) {
        this.load = load;
        int[] order = IntStream.range(0, partitions).toArray(); // The busy ones first, then those in no slot.
        tenants = new long[load.busy()][];
        int[] counts = new int[load.busy()];
        for (int slot = 0; slot < load.busy(); slot++) {
            swap(order, slot, random.nextInt(slot, partitions));
            tenants[slot] = new long[] {order[slot]};
            counts[slot] = 1;
        }
        for (long churn = 1; churn <= churnsBy(load.to()); churn++) {
            int slot = random.nextInt(load.busy());
            swap(order, slot, random.nextInt(load.busy(), partitions));
            if (counts[slot] == tenants[slot].length) {
                tenants[slot] = Arrays.copyOf(tenants[slot], 2 * counts[slot]);
            }
            tenants[slot][counts[slot]++] = churn << 32 | order[slot];
        }
        Arrays.setAll(tenants, slot -> Arrays.copyOf(tenants[slot], counts[slot]));
        recent = new Tenancy[load.busy()];
        Arrays.fill(recent, new Tenancy(0, 0, 0));
    }

    int partition(int slot, double time) {
        long churns = churnsBy(time);
        Tenancy tenancy = recent[slot];
        if (churns < tenancy.from || churns >= tenancy.until) {
            tenancy = find(tenants[slot], churns);
            recent[slot] = tenancy;
        }
        return tenancy.partition;
    }

    private static Tenancy find(long[] tenants, long churns) {
        int after = -Arrays.binarySearch(tenants, churns << 32 | Integer.MAX_VALUE) - 1;
        long until = after < tenants.length ? tenants[after] >>> 32 : Long.MAX_VALUE;
        return new Tenancy(tenants[after - 1] >>> 32, until, (int) tenants[after - 1]);
    }

    private long churnsBy(double time) {
        return (long) ((time - load.from()) * load.churn());
    }

    private static void swap(int[] array, int a, int b) {
        int held = array[a];
        array[a] = array[b];
        array[b] = held;
    }
}
