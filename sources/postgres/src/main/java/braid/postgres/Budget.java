package braid.postgres;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bytes that several threads share, and reserve before they fill them. Whoever finds any room gets all that it asks for, so one unit
 * of work always fits, and the budget is overdrawn by at most one. Those who wait take turns.
 */
public final class Budget {
    private final LongSupplier capacity;
    private final Deque<Hold> waiting = new ArrayDeque<>();
    private long used;

    public Budget(LongSupplier capacity) {
        this.capacity = capacity;
    }

    public Hold newHold() {
        return new Hold();
    }

    private boolean hasRoom() {
        return used == 0 || used < capacity.getAsLong();
    }

    /** One holder's part. Any thread may use it. */
    public final class Hold implements AutoCloseable {
        private long bytes;
        private boolean closed;

        private Hold() {}

        /** Gives back what it has, and waits for a new amount. Nobody waits while holding, so there is no deadlock. */
        public void take(long wanted) throws InterruptedException {
            take(wanted, Duration.ofNanos(Long.MAX_VALUE));
        }

        /** The same, and returns whether its turn came in time. */
        boolean take(long wanted, Duration patience) throws InterruptedException {
            long began = System.nanoTime();
            synchronized (Budget.this) {
                set(0);
                waiting.add(this);
                try {
                    while (!equals(waiting.peek()) || !hasRoom()) {
                        long left = patience.toNanos() - (System.nanoTime() - began);
                        if (left <= 0) {
                            return false;
                        }
                        TimeUnit.NANOSECONDS.timedWait(Budget.this, left);
                    }
                    set(wanted);
                    return true;
                } finally {
                    waiting.remove(this);
                    Budget.this.notifyAll();
                }
            }
        }

        /** Changes the amount without waiting, or returns false if there is no room for more. */
        boolean tryResize(long wanted) {
            synchronized (Budget.this) {
                boolean fits = wanted <= bytes || hasRoom();
                if (fits) {
                    set(wanted);
                }
                return fits;
            }
        }

        void release() {
            tryResize(0);
        }

        /** It reserves nothing after this, even if another thread is still at work. */
        @Override
        public void close() {
            synchronized (Budget.this) {
                closed = true;
                set(0);
            }
        }

        private void set(long wanted) {
            long before = bytes;
            bytes = closed ? 0 : wanted;
            used += bytes - before;
            if (bytes < before) {
                Budget.this.notifyAll();
            }
        }
    }
}
