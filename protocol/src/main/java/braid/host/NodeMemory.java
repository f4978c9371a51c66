package braid.host;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's one budget: two thirds of its heap, since the garbage collector needs the rest. The ceilings of the {@link MemoryUse}s
 * add up to far more, so one flood can have much of the node, and several at once share it. Any thread may call.
 */
public final class NodeMemory {
    private final long heapBytes;
    private final Map<MemoryUse, Pool> pools = new EnumMap<>(MemoryUse.class);

    /** The sum of what each use holds, or of its floor if that is more. */
    private final AtomicLong committed = new AtomicLong();

    /** What one use holds. */
    public final class Pool {
        private final long floor;
        private final long ceiling;
        private volatile long used;

        private Pool(MemoryUse use) {
            floor = use.floorIn(heapBytes);
            ceiling = use.ceilingIn(heapBytes);
            committed.addAndGet(floor);
        }

        /** Returns the most that it may hold, given what the others hold now. */
        public long limit() {
            return Math.max(floor, Math.min(ceiling, budget() - committed.get() + Math.max(floor, used)));
        }

        public long ceiling() {
            return ceiling;
        }

        public long used() {
            return used;
        }

        public synchronized void add(long bytes) {
            set(used + bytes);
        }

        public synchronized void set(long bytes) {
            if (bytes > floor || used > floor) {
                committed.addAndGet(Math.max(floor, bytes) - Math.max(floor, used));
            }
            used = bytes;
        }
    }

    public NodeMemory(long heapBytes) {
        this.heapBytes = heapBytes;
        for (MemoryUse use : MemoryUse.values()) {
            pools.put(use, new Pool(use));
        }
    }

    public Pool pool(MemoryUse use) {
        return requireNonNull(pools.get(use));
    }

    /** It is for messages to people. Limits come from a {@link #pool}. */
    public long heapMebibytes() {
        return heapBytes >> 20;
    }

    public long budget() {
        return heapBytes / 3 * 2;
    }

    public long used() {
        return pools.values().stream().mapToLong(Pool::used).sum();
    }
}
