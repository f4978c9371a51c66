package braid.host;

import java.util.List;

/** A node's other cores, for jobs that only compute. They go on while the disk is stuck, and finish in any order. */
public interface ComputePool extends Worker {
    /**
     * Runs jobs that share nothing, and returns when all are done. The loop takes part, so it never waits for a thread
     * to wake, and the jobs may touch what it owns. What a job throws is thrown here.
     *
     * @param helpers how many other threads are worth waking
     */
    void runAll(List<? extends Runnable> jobs, int helpers);
}
