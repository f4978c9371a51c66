package braid.bench.system;

import braid.bench.workload.WorkloadEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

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

    /** Sends SIGSTOP or SIGCONT to those of these nodes that run. It takes one command, so that they stop and go on together. */
    default void setPaused(List<Integer> nodes, boolean paused) {
        String pids = nodes.stream()
                .flatMapToLong(node -> pid(node).stream())
                .mapToObj(pid -> " " + pid)
                .collect(Collectors.joining());
        ProcessBuilder kill = new ProcessBuilder("sh", "-c", (paused ? "kill -STOP" : "kill -CONT") + pids);
        try {
            if (!pids.isEmpty() && kill.start().onExit().join().exitValue() != 0) {
                throw new IllegalStateException("Not all of the nodes " + nodes + " have got their signal.");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
