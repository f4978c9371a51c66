package braid.history;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.TableStamps;

/**
 * A file lacks a table that this replica has not trimmed so far. It was copied from one that had, and the log has yet to bring
 * that trim. Each part of a file names what it lacks, so no read can pass over it unawares.
 */
@SuppressWarnings("serial")
final class RemovedException extends RuntimeException {
    /** Throws if a part that follows a stamp lacks some of these partitions, unless they are trimmed beyond it. */
    static void check(PartitionSet removed, PartitionSet partitions, TableStamps trims, long after) {
        PartitionSet lacking = partitions.intersection(removed);
        if (!lacking.isEmpty() && trims.lowestIn(lacking) <= Math.max(after, trims.all())) {
            throw new RemovedException();
        }
    }

    BraidException refusal(int shard) {
        return new BraidException(
                ErrorCode.UNAVAILABLE, "This node's replica of shard " + shard + " has yet to apply a trim.");
    }
}
