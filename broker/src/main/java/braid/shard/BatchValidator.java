package braid.shard;

import braid.catalog.DroppedTables;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.ShardRange;
import braid.model.Table;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteReader;
import braid.wire.MalformedException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a batch before it enters the log, because whatever enters must be deliverable to every reader.
 * An instance is for one thread, which need not be the loop.
 */
final class BatchValidator {
    private final Map<Integer, Feed> tables;
    private final @Nullable ShardRange range;
    private final DroppedTables dropped;

    /** The tables that only the shard's log knows to be dropped. */
    private final PartitionSet droppedInLog;

    private final ChangeFormat change = new ChangeFormat();

    BatchValidator(
            Map<Integer, Feed> tables, @Nullable ShardRange range, DroppedTables dropped, PartitionSet droppedInLog) {
        this.dropped = dropped;
        this.droppedInLog = droppedInLog;
        this.tables = tables;
        this.range = range;
    }

    BatchValidator forAnotherThread() {
        return new BatchValidator(tables, range, dropped, droppedInLog);
    }

    /** Throws unless the batch is within the limits. It reads none of the changes. */
    static void requireSize(Batch batch) {
        if (batch.changes().length() > Limits.PINNED_BATCH_BYTES) {
            throw tooLarge();
        }
        if (batch.changes().length() == 0 || batch.number() < 1) {
            throw invalid("A batch needs a change, and a number from 1.");
        }
    }

    /** Throws unless each change is well formed, is for the table that its writer means, and has its key in its own partition. */
    void admit(Batch batch) {
        Feed feed = null;
        Table table = null;
        Table misplaced = null;
        long tableSum = 0;
        boolean isNamed = batch.span() != null;
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
                long id = in.readVarint();
                if (feed == null || table == null || table.id() != PartitionIds.table(id)) {
                    if (Batch.isPermanent(batch.session()) && dropped.contains(PartitionIds.table(id))) {
                        // An intake can only finish a round that it has committed. Retention then removes the change.
                        change.read(in);
                        change.validate();
                        continue;
                    }
                    feed = feedOf(id, batch);
                    table = feed.tables().get(0);
                    if (!table.pinned() && !isNamed && batch.changes().length() > Limits.BATCH_BYTES) {
                        throw tooLarge();
                    }
                }
                if (table.mayGain(PartitionIds.partition(id))) {
                    throw new BraidException(
                            ErrorCode.UNAVAILABLE,
                            "This node has not heard that table " + table.name() + " has grown.");
                }
                tableSum += feed.identity();
                change.read(in);
                change.validate(isNamed ? Limits.NAMED_VALUE_BYTES : Limits.VALUE_BYTES);
                int partition = table.partitionOf(change);
                if (id != PartitionIds.of(table.id(), partition) || range == null || !range.has(table, partition)) {
                    misplaced = table;
                }
            }
        } catch (MalformedException e) {
            throw invalid("A batch is malformed: " + e.getMessage() + ".");
        }
        if (batch.tableSum() != Batch.ANY_TABLES && batch.tableSum() != tableSum) {
            throw new BraidException(ErrorCode.FENCED, "This node knows other tables by the ids that the writer has.");
        }
        if (misplaced != null) {
            throw invalid("A key of table " + misplaced.name() + " was sent to the wrong partition or shard.");
        }
    }

    private Feed feedOf(long partitionId, Batch batch) {
        Feed feed = tables.get(PartitionIds.table(partitionId));
        if (feed == null) {
            throw batch.unknownTable(PartitionIds.table(partitionId));
        }
        if (droppedInLog.hasSomeOf(feed.id()) && !Batch.isPermanent(batch.session())) {
            throw DropNotes.refusal(feed.id());
        }
        return feed;
    }

    private static BraidException tooLarge() {
        return new BraidException(
                ErrorCode.TOO_LARGE,
                "A batch may have %d bytes, or for a pinned table %d."
                        .formatted(Limits.BATCH_BYTES, Limits.PINNED_BATCH_BYTES));
    }

    private static BraidException invalid(String why) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, why);
    }
}
