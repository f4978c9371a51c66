package braid.history;

import java.util.Arrays;
import java.util.List;

/** For each partition of some windows, by rising id, a bit for each window that holds it. */
record WindowMasks(long[] partitions, long[] masks) {
    static final WindowMasks NONE = new WindowMasks(new long[0], new long[0]);

    WindowMasks with(int window, List<WindowDirectory.Entry> entries) {
        long[] ids = new long[partitions.length + entries.size()];
        long[] bits = new long[ids.length];
        int size = 0;
        for (int old = 0, added = 0; old < partitions.length || added < entries.size(); size++) {
            long next = added < entries.size() ? entries.get(added).partition() : Long.MAX_VALUE;
            ids[size] = old < partitions.length ? Math.min(partitions[old], next) : next;
            if (old < partitions.length && partitions[old] == ids[size]) {
                bits[size] = masks[old++];
            }
            if (next == ids[size]) {
                bits[size] |= 1L << window;
                added++;
            }
        }
        return new WindowMasks(Arrays.copyOf(ids, size), Arrays.copyOf(bits, size));
    }
}
