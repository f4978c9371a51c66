package braid.bench.system;

import braid.bench.workload.Workload.TeamSet;
import braid.bench.workload.WorkloadEvent;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A running system that has a workload's tables and main feed. Any thread may call it, and calls may block. */
public interface Target extends AutoCloseable {
    /** Names the system and its settings, for the report. */
    String description();

    Logs logs();

    /** Tells a listener of a failure that belongs to no one client, such as that of a thread which many share. */
    default void onFailure(Consumer<Throwable> listener) {}

    /** Returns how many writes a second one thread can hand to this system's clients with time to spare. */
    default double writesPerThread() {
        return 350_000;
    }

    /** Returns whether a team's workers run on different threads, so that a lock between them would add to waits. */
    default boolean hasThreadForEachWorker() {
        return false;
    }

    /** Starts a writer client with connections of its own. It lasts until {@link #close()}. */
    Sender sender(int writer);

    /** Makes a set's own feed, unless it exists. */
    default void createFeed(TeamSet set) {
        throw new UnsupportedOperationException("feed");
    }

    /** Starts a worker's client, with connections of its own, which hands all that it reads to the receiver. */
    Reading read(Assignment assignment, Receiver receiver);

    /** Returns the servers' processes, if they run on this machine for this run. */
    Optional<Processes> processes();

    /** Returns the addresses of the servers that have counters. */
    default List<String> servers() {
        return List.of();
    }

    /**
     * Returns the counters of each of these servers, which are empty if it does not answer. The report has every counter; {@link Counter} lists
     * those that it understands.
     */
    default Map<String, Map<String, Long>> counters(List<String> servers) {
        return Map.of();
    }

    /** Takes the marks of each of these servers that answers, and has them go on marking one millisecond in so many. */
    default Map<String, ServerTrace> traces(List<String> servers, int oneIn, LongSupplier clock) {
        return Map.of();
    }

    /** Cuts these nodes off, or makes them slow. Returns when that has begun. */
    default void inflict(List<Integer> nodes, WorkloadEvent.Switched fault) {
        throw new UnsupportedOperationException("cuts and slow nodes");
    }

    /** Moves partitions between streams. This and the calls below return when done, and throw if refused. */
    default void move(WorkloadEvent.Move move) {
        throw new UnsupportedOperationException("move");
    }

    default void setStreams(int streams) {
        throw new UnsupportedOperationException("set_streams");
    }

    default void addNodes(int count) throws InterruptedException {
        throw new UnsupportedOperationException("add_nodes");
    }

    default void removeNodes(List<Integer> nodes) {
        throw new UnsupportedOperationException("remove_nodes");
    }

    @Override
    void close();

    /** A worker's client. */
    interface Reading {
        /** Drops the client with no farewell that the system does not demand. */
        void close();
    }
}
