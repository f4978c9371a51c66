package braid.bench.system;

import braid.bench.workload.WorkloadEvent;
import java.util.Optional;
import java.util.OptionalLong;

/** Servers that run on this machine, numbered from 0. Calls for different nodes may come at the same time. */
public interface Processes {
    /** Returns how many nodes there have been, running or not. */
    int count();

    OptionalLong pid(int node);

    /** Describes a node that has stopped though no event stopped it. */
    Optional<String> findCrash();

    /** Does a step to a node, and returns when it is done. */
    void apply(WorkloadEvent.Step step, int node);

    /** Restarts a node in a healthy cluster, with the next release or this one, and returns once that is healthy again. */
    default void replace(int node, boolean withNext, boolean byKill) {
        throw new UnsupportedOperationException("Only Braid's nodes can be rolled.");
    }

    /** Does what {@code braid cluster upgrade} does, and throws unless that raises the version. */
    default void finishUpgrade() {
        throw new UnsupportedOperationException("Only Braid can be upgraded.");
    }

    /** Sends SIGSTOP, or SIGCONT. */
    void setPaused(int node, boolean paused);
}
