package braid.server;

import braid.model.ChangeFormat;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.LogPoint;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.protocol.NamedWriterProtocol.Span;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.CheckNumber;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A request's changes, divided by shard into parts that each fit a batch. The same changes and shards always give the same parts. */
public final class Parts {
    /** The changes of one batch. */
    public static final class Part {
        private final Feed table;
        private final int shard;
        private final ByteWriter changes = new ByteWriter();
        private int count;
        private @Nullable Span span;

        private Part(Feed table, int shard) {
            this.table = table;
            this.shard = shard;
        }

        public int shard() {
            return shard;
        }

        public int bytes() {
            return changes.size();
        }

        public int count() {
            return count;
        }

        /** Makes this a named writer's. */
        public void setSpan(Span named) {
            span = named;
        }

        /** Appends a later part for the same shard, if that is of the same table and fits. */
        public boolean tryJoin(Part later) {
            boolean fits = later.table.identity() == table.identity() && bytes() + later.bytes() <= Limits.BATCH_BYTES;
            if (fits) {
                changes.writeRaw(later.changes.view());
                count += later.count;
            }
            return fits;
        }

        public Feed table() {
            return table;
        }

        public CheckNumber toCheck(Numbers numbers) {
            return new CheckNumber(
                    table.id(), toBatch(numbers, Bytes.EMPTY), changes.view().checksum());
        }

        Batch toBatch(Numbers numbers) {
            return toBatch(numbers, changes.view()).spanning(span);
        }

        private Batch toBatch(Numbers numbers, Bytes content) {
            return new Batch(
                    shard,
                    numbers.session,
                    numbers.since,
                    numbers.number,
                    numbers.acknowledged,
                    content,
                    true,
                    numbers.recoveries,
                    "",
                    null,
                    count * table.identity(),
                    numbers.follows,
                    null,
                    Batch.ANY_ANCESTRY);
        }
    }

    /** A part's place in a sparse session. See {@link Batch}. */
    public record Numbers(
            long session,
            long since,
            long number,
            long acknowledged,
            int recoveries,
            @Nullable LogPoint follows) {
        public Numbers(long session, long since, long number, long acknowledged, int recoveries) {
            this(session, since, number, acknowledged, recoveries, null);
        }

        public Numbers following(@Nullable LogPoint point) {
            return new Numbers(session, since, number, acknowledged, recoveries, point);
        }
    }

    private final IntUnaryOperator shardOfPartition;
    private final int partBytes;
    private final Feed feed;
    private final Table table;
    private final Map<Integer, List<Part>> byShard = new TreeMap<>();
    private final ByteWriter encoded = new ByteWriter();

    /** Makes parts of at most so many bytes. */
    public Parts(Feed table, IntUnaryOperator shardOfPartition, int partBytes) {
        this.shardOfPartition = shardOfPartition;
        this.partBytes = partBytes;
        this.feed = table;
        this.table = table.tables().get(0);
    }

    /** Adds the next change, which is in {@link ChangeFormat}, and returns the part that has it. */
    public Part add(int partition, Bytes change) {
        encoded.clear();
        encoded.writeVarint(PartitionIds.of(table.id(), partition));
        encoded.writeRaw(change);
        int shard = shardOfPartition.applyAsInt(partition);
        List<Part> parts = byShard.computeIfAbsent(shard, unused -> new ArrayList<>());
        if (parts.isEmpty() || parts.get(parts.size() - 1).changes.size() + encoded.size() > partBytes) {
            parts.add(new Part(feed, shard));
        }
        Part last = parts.get(parts.size() - 1);
        last.changes.writeRaw(encoded.view());
        last.count++;
        return last;
    }

    /** Adds so many changes of a part that its shard has refused, from the one at an index. */
    public void addFrom(Part refused, int first, int count) {
        ChangeFormat change = new ChangeFormat();
        ByteReader in = refused.changes.view().reader();
        for (int i = 0; i < first + count; i++) {
            int partition = PartitionIds.partition(in.readVarint());
            change.read(in);
            if (i >= first) {
                add(partition, change.encoded());
            }
        }
    }

    /** Returns each shard's parts, in order. */
    public Map<Integer, List<Part>> byShard() {
        return byShard;
    }
}
