package braid.topic;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sorts the changes of one round by shard. A key's own hash places it, whichever partition its producer chose. */
final class Splitter {
    private static final int PARTITION_ID_BYTES = 6;

    private final Catalog catalog;
    private final long session;
    private final long acknowledged;
    private final ChangeFormat change = new ChangeFormat();
    private final @Nullable ByteWriter[] open;
    private final int partBytes;
    private final List<Batch> batches = new ArrayList<>();
    private long lastNumber;

    /** Makes batches for a session, numbered above {@code lastNumber}, of about {@code bytes} in all. */
    Splitter(Catalog catalog, long session, long lastNumber, long acknowledged, long bytes) {
        this.open = new ByteWriter[catalog.shards()];
        this.partBytes = (int) (bytes / open.length * 3 / 2);
        this.catalog = catalog;
        this.session = session;
        this.lastNumber = lastNumber;
        this.acknowledged = acknowledged;
    }

    /** Throws unless every shard will take its part, for a committed round can only be finished. */
    void validate(ProducerBatch batch) {
        tableOf(batch);
        int count = 0;
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); count++) {
                change.read(in);
                change.validate();
            }
        } catch (MalformedException e) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "A batch is malformed: " + e.getMessage() + ".");
        }
        if (count == 0 || count != batch.count() || batch.sequence() < 0 || batch.producer() < 0) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A batch needs a producer, a sequence number and its count of changes.");
        }
    }

    void add(ProducerBatch batch) {
        Table table = tableOf(batch);
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            int start = in.position();
            change.read(in);
            int length = in.position() - start;
            int partition = table.partitionOf(change);
            int shard = table.shardOf(partition);
            ByteWriter out = open[shard];
            if (out == null || out.size() + PARTITION_ID_BYTES + length > Limits.BATCH_BYTES) {
                end(shard);
                out = new ByteWriter(partBytes + PARTITION_ID_BYTES + length);
                open[shard] = out;
            }
            out.writeVarint(PartitionIds.of(table.id(), partition));
            out.writeRaw(in.array(), start, length);
        }
    }

    /** Returns the batches, with rising numbers. */
    List<Batch> finish() {
        IntStream.range(0, open.length).forEach(this::end);
        return batches;
    }

    private void end(int shard) {
        ByteWriter changes = open[shard];
        if (changes != null) {
            // The session is permanent, so no shard can have forgotten it since any stamp.
            batches.add(new Batch(shard, session, Long.MAX_VALUE, ++lastNumber, acknowledged, changes.view(), true));
        }
    }

    private Table tableOf(ProducerBatch batch) {
        Feed feed = catalog.tables().get(batch.table());
        if (feed == null || (batch.identity() != 0 && batch.identity() != feed.identity())) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "This node has not heard of table " + batch.table() + " yet.");
        }
        return feed.tables().get(0);
    }
}
