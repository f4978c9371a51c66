package braid.http;

import braid.host.Loop;
import java.util.HashMap;
import java.util.Map;

/** The timers of one answer, which end with it. One that has run is forgotten, since a long wait may set millions. */
final class Timers {
    private final Loop loop;
    private final Map<Long, Loop.Timer> pending = new HashMap<>();
    private long made;
    private boolean closed;

    Timers(Loop loop) {
        this.loop = loop;
    }

    void schedule(long micros, Runnable task) {
        if (!closed) {
            long number = made++;
            pending.put(number, loop.schedule(micros, () -> {
                pending.remove(number);
                task.run();
            }));
        }
    }

    int size() {
        return pending.size();
    }

    void close() {
        closed = true;
        pending.values().forEach(Loop.Timer::cancel);
        pending.clear();
    }
}
