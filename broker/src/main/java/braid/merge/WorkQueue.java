package braid.merge;

import braid.host.Loop;
import java.util.ArrayDeque;

/** Runs jobs on the loop, in order and mostly at once, but lets the loop do other work between large amounts of them. */
final class WorkQueue {
    private static final long PAUSE_MICROS = 1_000;

    private record Job(int cost, Runnable work) {}

    private final Loop loop;
    private final int budget;
    private final ArrayDeque<Job> waiting = new ArrayDeque<>();
    private int spent;

    /** Makes a queue that pauses whenever jobs of this cost in all have run. */
    WorkQueue(Loop loop, int budget) {
        this.loop = loop;
        this.budget = budget;
    }

    void submit(int cost, Runnable work) {
        waiting.add(new Job(cost, work));
        run();
    }

    private void run() {
        while (spent < budget && !waiting.isEmpty()) {
            if (spent == 0) {
                loop.schedule(PAUSE_MICROS, () -> {
                    spent = 0;
                    run();
                });
            }
            Job job = waiting.remove();
            spent += Math.max(1, job.cost);
            job.work.run();
        }
    }
}
