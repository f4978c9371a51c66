package braid.replication;

import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Decides how long a sync should wait for more entries. Under load, leaders propose on the same tick of the clock, so
 * entries come in bursts from the same few nodes, and one sync can serve a whole burst. A node's entries wait only for
 * the nodes that came with its last ones, so a lone write waits for nobody.
 */
final class Linger {
    private static final long BURST_MICROS = 1_000;
    /** Bursts further apart than this are no rhythm. */
    private static final long RHYTHM_MICROS = 50_000;

    private record Burst(long start, IntArrayList sources) {}

    private final Int2ObjectHashMap<Burst> lastBurstOf = new Int2ObjectHashMap<>();
    private final IntArrayList awaited = new IntArrayList();
    private Burst burst = new Burst(Long.MIN_VALUE / 2, new IntArrayList());

    void onEntries(int source, long now) {
        if (now - burst.start > BURST_MICROS) {
            burst = new Burst(now, new IntArrayList());
            awaited.clear();
            Burst last = lastBurstOf.get(source);
            if (last != null && now - last.start <= RHYTHM_MICROS) {
                awaited.addAll(last.sources);
            }
        }
        if (!burst.sources.containsInt(source)) {
            burst.sources.addInt(source);
            awaited.removeInt(source);
            lastBurstOf.put(source, burst);
        }
    }

    long microsLeft(long now) {
        return awaited.isEmpty() ? 0 : Math.max(0, burst.start + BURST_MICROS - now);
    }
}
