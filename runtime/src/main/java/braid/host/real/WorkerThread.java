package braid.host.real;

import braid.host.Background;

/** A daemon thread of a {@link ThreadWorker}. */
final class WorkerThread extends Thread {
    private static final long YIELDS_APART_NANOS = 100_000;

    private long dueAt = System.nanoTime();

    WorkerThread(Runnable work, String name) {
        super(work, name);
        setDaemon(true);
    }

    @Override
    public void run() {
        Background.enter(this::yieldIfDue);
        super.run();
    }

    /** On a full machine each yield loses a time slice. So it then runs for as long as it has waited, and keeps half of its speed. */
    @SuppressWarnings("ThreadPriorityCheck") // Nothing but the wait of others depends on it.
    private void yieldIfDue() {
        long before = System.nanoTime();
        if (before - dueAt >= 0) {
            Thread.yield();
            long after = System.nanoTime();
            dueAt = after + Math.max(YIELDS_APART_NANOS, after - before);
        }
    }
}
