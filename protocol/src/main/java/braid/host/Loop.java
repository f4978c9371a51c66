package braid.host;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The one thread that owns the state of a node or a client, with its clocks and its randomness. */
public interface Loop extends Executor {
    /** Something that can be called off. Doing so twice, or too late, is harmless. */
    interface Timer {
        void cancel();
    }

    /** Returns microseconds since some fixed moment. Never goes back. Safe on any thread. */
    long nowMicros();

    /** Returns microseconds since 1970 by this machine's clock, which may be wrong and may step. */
    long wallMicros();

    RandomGenerator random();

    /** Runs a task on the loop, after those already given. Safe on any thread. */
    @Override
    void execute(Runnable task);

    Timer schedule(long delayMicros, Runnable task);

    /**
     * Runs a task after about this long. Waking costs an idle process more than what it then does, so delays of 50 ms or more
     * end on a common grid, where all that is due, and what other nodes send, shares one wake-up. That moves them by 25 ms at most.
     */
    default Timer scheduleOnGrid(long delayMicros, Runnable task) {
        long grid = 50_000;
        long offGrid = Math.floorMod(wallMicros() + delayMicros + grid / 2, grid);
        return schedule(delayMicros < grid ? delayMicros : delayMicros + grid / 2 - offGrid, task);
    }

    /** Runs a task again and again, {@linkplain #scheduleOnGrid about} this far apart. */
    default Timer every(long periodMicros, Runnable task) {
        class Repeating implements Timer, Runnable {
            private Timer next = scheduleOnGrid(periodMicros, this);

            @Override
            public void run() {
                next = scheduleOnGrid(periodMicros, this);
                task.run();
            }

            @Override
            public void cancel() {
                next.cancel();
            }
        }
        return new Repeating();
    }

    /** Reports a bug or a failed disk. A node stops at once. A task that throws has the same effect. */
    void fail(Throwable cause);

    /** Counts a bug that has cost only one request, and returns how many there have been. A simulation fails instead. */
    long countInternalError(Throwable bug);
}
