package braid.bench.crew;

import braid.bench.workload.Workload;

/** A follower's first message on each of its two connections. The leader answers with its objection, or "". */
record Greeting(int index, int count, int workloadHash, boolean isForClock) {
    /** How long generators wait for each other, at the start and at every exchange. */
    static final int PATIENCE_MILLIS = 300_000;

    static int hashOf(Workload workload) {
        return workload.toString().hashCode();
    }
}
