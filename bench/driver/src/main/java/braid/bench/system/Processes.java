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

    /** Sends SIGSTOP, or SIGCONT. */
    void setPaused(int node, boolean paused);
}
