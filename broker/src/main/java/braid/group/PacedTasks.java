package braid.group;

import braid.host.Loop;
import java.util.LinkedHashMap;
import java.util.Map;

/** Work that many groups can need at the same moment, spread over turns of the loop so that none causes an election. */
final class PacedTasks {
    private static final long BYTES_A_TURN = 256 << 10;

    /** What the least chore costs, as bytes of a group. */
    private static final long LEAST_BYTES = 1 << 10;

    private record Key(String group, String purpose) {}

    private record Chore(long bytes, Runnable task) {}

    private final Loop loop;
    private final Map<Key, Chore> waiting = new LinkedHashMap<>();
    private boolean underWay;

    PacedTasks(Loop loop) {
        this.loop = loop;
    }

    /** Adds a task for a group of a size, in place of any that waits with the same purpose. */
    void add(String group, String purpose, long bytes, Runnable task) {
        waiting.put(new Key(group, purpose), new Chore(Math.max(LEAST_BYTES, bytes), task));
    }

    /** Does the first at the end of this turn, unless earlier ones are still being done. */
    void begin() {
        if (!underWay && !waiting.isEmpty()) {
            underWay = true;
            loop.execute(this::doSome);
        }
    }

    private void doSome() {
        underWay = true;
        try {
            for (long bytes = 0; bytes < BYTES_A_TURN && !waiting.isEmpty(); ) {
                Map.Entry<Key, Chore> next = waiting.entrySet().iterator().next();
                Chore chore = next.getValue();
                waiting.remove(next.getKey());
                bytes += chore.bytes;
                chore.task.run();
            }
        } finally {
            underWay = !waiting.isEmpty();
            if (underWay) {
                loop.schedule(0, this::doSome);
            }
        }
    }
}
