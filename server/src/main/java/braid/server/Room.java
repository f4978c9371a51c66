package braid.server;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Memory that all of a door's connections draw on. It is <em>crowded</em> once half is taken. It knows whose share has
 * gone unchanged the longest, which is where a stalled client is found. Any thread may call.
 */
public final class Room {
    private final long limit;

    /** The shares that hold something, in the order of their last changes. */
    private final Set<Share> holders = new LinkedHashSet<>();

    private volatile long used;
    private long sweeps;

    /** What one connection holds. */
    public final class Share {
        private final Runnable onEvicted;
        private volatile long bytes;
        private long changedAtSweep;
        private boolean closed;

        private Share(Runnable onEvicted) {
            this.onEvicted = onEvicted;
        }

        public long bytes() {
            return bytes;
        }

        /** Takes more, even of a full room, or gives some back if the amount is negative. */
        public void add(long more) {
            synchronized (Room.this) {
                set(bytes + more);
            }
        }

        public void set(long held) {
            synchronized (Room.this) {
                if (!closed) {
                    used += held - bytes;
                    bytes = held;
                    changedAtSweep = sweeps;
                    holders.remove(this);
                    if (held > 0) {
                        holders.add(this);
                    }
                }
            }
        }

        /** Gives everything back, and ignores later changes. */
        public void close() {
            synchronized (Room.this) {
                set(0);
                closed = true;
            }
        }
    }

    public Room(long limit) {
        this.limit = limit;
    }

    public Share newShare(Runnable onEvicted) {
        return new Share(onEvicted);
    }

    public boolean isCrowded() {
        return used >= limit / 2;
    }

    public boolean isFull() {
        return used >= limit;
    }

    public synchronized void onSweep() {
        sweeps++;
    }

    /** Closes the shares that have not changed for so many sweeps, the stalest first, until the room is not crowded. */
    public void evict(int idleSweeps) {
        evictDownTo(limit / 2, idleSweeps);
    }

    /** Closes the stalest shares until the room is not full. */
    public void makeWay() {
        if (isFull()) {
            evictDownTo(limit, 0);
        }
    }

    private void evictDownTo(long bytes, int idleSweeps) {
        List<Share> evicted = new ArrayList<>();
        synchronized (this) {
            while (used >= bytes) {
                Share stalest = holders.iterator().next();
                if (sweeps - stalest.changedAtSweep < idleSweeps) {
                    break;
                }
                stalest.close();
                evicted.add(stalest);
            }
        }
        evicted.forEach(share -> share.onEvicted.run());
    }
}
