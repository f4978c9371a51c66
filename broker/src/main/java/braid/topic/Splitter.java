package braid.topic;

import braid.catalog.Catalog;
import braid.catalog.DroppedTables;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Invariants;
import braid.model.Limits;
import braid.model.Owners;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.WriteProtocol.Batch;
import braid.topic.Round.Origin;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Sorts the changes of one round by shard. A key's own hash places it, whichever partition its producer chose. */
final class Splitter {
    private static final int PARTITION_ID_BYTES = 6;

    private final Catalog catalog;
    private final long session;
    private final long leastLastPart;
    private final IntToLongFunction acknowledged;
    private final ChangeFormat change = new ChangeFormat();
    private final Owners owners;
    private final Int2ObjectHashMap<ByteWriter> open = new Int2ObjectHashMap<>();
    private final int partBytes;
    private final List<Batch> batches = new ArrayList<>();
    private final List<Origin> origins = new ArrayList<>();
    private long lastNumber;
    private long weight;

    /** Makes batches for a session, numbered above {@code lastNumber}, of about {@code bytes} in all. */
    Splitter(
            Catalog catalog, Owners owners, long session, long lastNumber, IntToLongFunction acknowledged, long bytes) {
        this.owners = owners;
        // A leader may be without a catalog for a moment. It then knows no shard, and refuses every batch.
        this.partBytes = (int) (bytes / Math.max(1, owners.shards().size()) * 3 / 2);
        this.catalog = catalog;
        this.session = session;
        this.lastNumber = lastNumber;
        this.leastLastPart = Round.leastLastPart(lastNumber);
        this.acknowledged = acknowledged;
    }

    /** Returns a batch's shards. Throws unless each will take its part, for a committed round can only be finished. */
    static BitSet shardsOf(ProducerBatch batch, Catalog catalog, Owners owners) {
        Table table = tableOf(batch, catalog);
        BitSet shards = new BitSet();
        check(batch, table, partition -> shards.set(owners.shardOf(table, partition)));
        return shards;
    }

    /** Throws unless a batch is well formed, and hands over each change's partition. */
    static void check(ProducerBatch batch, Table table, IntConsumer partitions) {
        ChangeFormat change = new ChangeFormat();
        int count = 0;
        try {
            for (ByteReader in = batch.changes().reader(); in.hasRemaining(); count++) {
                change.read(in);
                change.validate();
                partitions.accept(table.partitionOf(change));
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

    /** Throws if a batch's table has been lost since its shards were found. */
    void requireTable(ProducerBatch batch) {
        tableOf(batch, catalog);
    }

    void add(ProducerBatch batch, BitSet shards) {
        Table table = tableOf(batch, catalog);
        origins.add(Origin.of(batch, shards));
        weight += batch.weight();
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); ) {
            int start = in.position();
            change.read(in);
            int length = in.position() - start;
            int partition = table.partitionOf(change);
            int shard = owners.shardOf(table, partition);
            ByteWriter out = open.get(shard);
            if (out == null || out.size() + PARTITION_ID_BYTES + length > Limits.BATCH_BYTES) {
                end(shard);
                out = new ByteWriter(partBytes + PARTITION_ID_BYTES + length);
                open.put(shard, out);
            }
            out.writeVarint(PartitionIds.of(table.id(), partition));
            out.writeRaw(in.array(), start, length);
        }
    }

    long weight() {
        return weight;
    }

    List<Origin> origins() {
        return origins;
    }

    /** Returns the batches, with rising numbers. */
    List<Batch> finish() {
        Invariants.check(lastNumber < leastLastPart, "A round has too many parts", lastNumber, leastLastPart);
        lastNumber = leastLastPart - 1;
        open.keySet().stream().sorted().forEach(this::end);
        return batches;
    }

    private void end(int shard) {
        ByteWriter changes = open.get(shard);
        if (changes != null) {
            // The session is permanent, so no shard can have forgotten it since any stamp.
            batches.add(new Batch(
                    shard,
                    session,
                    Long.MAX_VALUE,
                    ++lastNumber,
                    acknowledged.applyAsLong(shard),
                    changes.view(),
                    true));
        }
    }

    private static Table tableOf(ProducerBatch batch, Catalog catalog) {
        return feedOf(batch, catalog).tables().get(0);
    }

    /** Returns the own feed of a batch's table. */
    static Feed feedOf(ProducerBatch batch, Catalog catalog) {
        Feed feed = catalog.tables().get(batch.table());
        if (feed == null && catalog.droppedTables().contains(batch.table())) {
            throw DroppedTables.refusal();
        }
        if (feed == null
                || feed.tables().get(0).mayGain(batch.stream())
                || (batch.identity() != 0 && batch.identity() != feed.identity())) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "This node has not heard of table " + batch.table() + " yet.");
        }
        return feed;
    }
}
