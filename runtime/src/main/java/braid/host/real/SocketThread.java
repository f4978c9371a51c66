package braid.host.real;

import braid.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Another thread that does the socket calls and the encoding for some of a loop's connections. Copying pages into
 * sockets is most of what a busy node does, and needs none of its state. Work crosses in batches, once a turn.
 */
final class SocketThread {
    /** How much of all its connections' input may be on the way to the owner. */
    private static final int IN_TRANSIT_BYTES = 4 << 20;

    /** Input is counted in steps of this size, so that the two threads seldom touch the same count. */
    private static final int STEP_BYTES = 256 << 10;

    final NettyLoop loop;
    final Mailbox there;
    final Mailbox back;

    private final Semaphore room = new Semaphore(IN_TRANSIT_BYTES);
    private final NettyLoop owner;
    private long passedBytes;

    SocketThread(NettyLoop owner, NetworkOptions options) {
        this.owner = owner;
        loop = new NettyLoop("sockets", options, owner::fail);
        there = new Mailbox(owner, loop);
        back = new Mailbox(loop, owner);
    }

    /** Runs a task on this thread, once the owner has come to all that was posted to it so far. */
    void afterOwner(Runnable task) {
        back.post(() -> there.post(task));
    }

    /**
     * Counts a message that was posted to the owner, and waits if the owner is far behind. Holding back one connection
     * bounds nothing when thousands each have a message ready. The owner never waits for this thread.
     */
    void onPassed(long bytes) {
        passedBytes += bytes;
        if (passedBytes < STEP_BYTES) {
            return;
        }
        int step = (int) Math.min(passedBytes, Limits.FRAME_BYTES);
        passedBytes = 0;
        back.post(() -> room.release(step));
        back.handOver();
        try {
            while (!room.tryAcquire(step, 1, TimeUnit.SECONDS)) {
                if (!owner.isRunning()) {
                    return;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Tasks that one loop has for another, in order. */
    static final class Mailbox {
        private final NettyLoop from;
        private final NettyLoop to;
        private List<Runnable> tasks = new ArrayList<>();
        private long handOvers;

        private Mailbox(NettyLoop from, NettyLoop to) {
            this.from = from;
            this.to = to;
        }

        void post(Runnable task) {
            if (tasks.isEmpty()) {
                from.execute(this::handOver);
            }
            tasks.add(task);
        }

        /** Returns a number that changes when the tasks posted so far are no longer this side's to touch. */
        long handOvers() {
            return handOvers;
        }

        void handOver() {
            List<Runnable> batch = tasks;
            if (!batch.isEmpty()) {
                tasks = new ArrayList<>();
                handOvers++;
                to.execute(() -> batch.forEach(to::run));
            }
        }
    }
}
