package braid.shard;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import java.util.Map;

/** Checks a batch before it enters the log, because whatever enters must be deliverable to every reader.
 * An instance is for one thread, which need not be the loop.
 */
final class Admission {
    private final Map<Integer, Table> tables;
    private final ChangeFormat change = new ChangeFormat();

    Admission(Map<Integer, Table> tables) {
        this.tables = tables;
    }

    /** Throws unless the batch is within the limits. It reads none of the changes. */
    static void requireSize(Batch batch) {
        if (batch.changes().length() > Limits.BATCH_BYTES) {
            throw new BraidException(ErrorCode.TOO_LARGE, "A batch may have " + Limits.BATCH_BYTES + " bytes.");
        }
        if (batch.changes().length() == 0 || batch.number() < 1) {
            throw invalid("A batch needs a change, and a number from 1.");
        }
    }

    /** Throws unless each change is well formed, and has its key in its own partition. */
    void admit(Batch batch) {
        try {
            Table table = null;
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
                long id = in.readVarint();
                if (table == null || table.id() != PartitionIds.table(id)) {
                    table = tableOf(id);
                }
                change.read(in);
                change.validate();
                int partition = table.partitionOf(change);
                if (id != PartitionIds.of(table.id(), partition) || table.shardOf(partition) != batch.shard()) {
                    throw invalid("A key of table " + table.name() + " was sent to the wrong partition or shard.");
                }
            }
        } catch (MalformedException e) {
            throw invalid("A batch is malformed: " + e.getMessage() + ".");
        }
    }

    private Table tableOf(long partitionId) {
        Table table = tables.get(PartitionIds.table(partitionId));
        if (table == null) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "This node has not heard of table " + PartitionIds.table(partitionId) + " yet.");
        }
        return table;
    }

    private static BraidException invalid(String why) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, why);
    }
}
