package braid.http;

import braid.host.Loop;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** The streams for which a worker's page on this loop has lately waited in vain. Forgetting them costs one more wait. */
final class StuckStreams {
    private static final int MOST_WORKERS = 10_000;
    private static final long KEEP_MICROS = 10_000_000;

    private record Stuck(BitSet streams, long until) {}

    private final Loop loop;
    private final Map<Long, Stuck> byWorker = new LinkedHashMap<>();

    StuckStreams(Loop loop) {
        this.loop = loop;
    }

    void add(long worker, int stream) {
        byWorker.computeIfAbsent(worker, absent -> new Stuck(new BitSet(), loop.nowMicros() + KEEP_MICROS))
                .streams
                .set(stream);
        if (byWorker.size() > MOST_WORKERS) {
            byWorker.remove(byWorker.keySet().iterator().next());
        }
    }

    BitSet of(long worker) {
        Stuck stuck = byWorker.computeIfPresent(worker, (key, known) -> known.until > loop.nowMicros() ? known : null);
        return stuck == null ? new BitSet() : (BitSet) stuck.streams.clone();
    }
}
