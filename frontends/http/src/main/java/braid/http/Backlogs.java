package braid.http;

import braid.host.Loop;
import java.util.LinkedHashMap;
import java.util.Map;

/** The workers whose last page on this loop could not have all that was waiting. One that is forgotten gets a page out of turn. */
final class Backlogs {
    private static final int MOST = 10_000;

    private final Loop loop;

    /** For each worker, the time from which it counts as behind. */
    private final Map<Long, Long> workers = new LinkedHashMap<>();

    Backlogs(Loop loop) {
        this.loop = loop;
    }

    void note(long worker) {
        noteAfter(0, worker);
    }

    /** Until then the worker does not count as behind, whatever is noted. */
    void noteAfter(long micros, long worker) {
        workers.merge(worker, loop.nowMicros() + micros, Math::max);
        if (workers.size() > MOST) {
            workers.remove(workers.keySet().iterator().next());
        }
    }

    /** Returns whether a worker was behind, and if so forgets it. */
    boolean take(long worker) {
        return workers.getOrDefault(worker, Long.MAX_VALUE) <= loop.nowMicros() && workers.remove(worker) != null;
    }
}
