package braid.server;

import braid.model.ChangeFormat;
import braid.model.Limits;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A request's changes, divided by shard into parts that each fit a batch. The same changes always give the same parts. */
public final class Parts {
    /** The changes of one batch. */
    public static final class Part {
        private final ByteWriter changes = new ByteWriter();

        public Bytes changes() {
            return changes.view();
        }
    }

    private final Table table;
    private final Map<Integer, List<Part>> byShard = new TreeMap<>();
    private final ByteWriter encoded = new ByteWriter();

    public Parts(Table table) {
        this.table = table;
    }

    /** Adds the next change, which is in {@link ChangeFormat}, and returns the part that has it. */
    public Part add(int partition, Bytes change) {
        encoded.clear();
        encoded.writeVarint(PartitionIds.of(table.id(), partition));
        encoded.writeRaw(change);
        List<Part> parts = byShard.computeIfAbsent(table.shardOf(partition), unused -> new ArrayList<>());
        if (parts.isEmpty() || parts.get(parts.size() - 1).changes.size() + encoded.size() > Limits.BATCH_BYTES) {
            parts.add(new Part());
        }
        parts.get(parts.size() - 1).changes.writeRaw(encoded.view());
        return parts.get(parts.size() - 1);
    }

    /** Returns each shard's parts, in order. */
    public Map<Integer, List<Part>> byShard() {
        return byShard;
    }
}
