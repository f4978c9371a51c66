package braid.bench.system;

import braid.model.Table;
import java.util.Optional;

/**
 * The ordered logs in which the system keeps changes, numbered from 0: Braid's partitions, or a topic's. Each log gives
 * its changes dense sequence numbers from 1.
 */
public interface Logs {
    int count();

    /** Returns the log of a partition of one of the workload's tables. */
    int of(int table, int partition);

    String name(int log);

    /** Returns the shard in whose entries the servers trace a log's changes. */
    default int shardOf(int log) {
        return -1;
    }

    /** Returns one of the workload's tables as the system has it, if its keys pick its partitions. */
    default Optional<Table> table(int table) {
        return Optional.empty();
    }
}
