package braid.host;

import org.jspecify.annotations.Nullable;

/**
 * Work that no live reader waits for. Linux often queues a thread that wakes behind a running one although other cores are
 * idle, and leaves it there for milliseconds. So long jobs offer their core to others as they go. See journal/the-tail.md.
 */
public final class Background {
    private static final ThreadLocal<@Nullable Runnable> YIELD = new ThreadLocal<>();

    private Background() {}

    /** Makes the caller a background thread. Only a real host does that, so nothing yields in a simulation. */
    public static void enter(Runnable yieldIfDue) {
        YIELD.set(yieldIfDue);
    }

    /** Lets a thread that waits for this core run first, if the caller is a background thread. It is cheap enough for every 0.1 ms of work. */
    public static void giveWay() {
        Runnable yieldIfDue = YIELD.get();
        if (yieldIfDue != null) {
            yieldIfDue.run();
        }
    }
}
