package braid.client;

import braid.model.ChangeFormat;
import braid.model.Header;
import braid.model.PartitionIds;
import braid.model.Table;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One write, from the call until its outcome. It is made on the caller's thread, and then belongs to the loop. */
final class PendingWrite {
    /** Stands for the shard while the table has not been looked up. */
    static final int UNPLACED = -1;

    private static final int FRAMING_BYTES = 16;
    private static final int OBJECT_BYTES = 160;

    final CompletableFuture<Saved> result = new CompletableFuture<>();
    final String table;
    private final int weight;
    private Bytes change;
    long partitionId;
    int shard = UNPLACED;
    /** The shard whose share of the buffer this write was counted against. */
    int account;
    /** How many flushes were asked for before this write. */
    long generation;

    /** Copies the change, or throws if it breaks a limit. */
    PendingWrite(String table, Bytes key, @Nullable Bytes value, List<Header> headers) {
        this(table, encode(key, value, headers));
    }

    /** Keeps a change that is in {@link ChangeFormat}. */
    PendingWrite(String table, Bytes change) {
        this.table = table;
        this.change = change;
        this.weight = change.array().length + OBJECT_BYTES;
    }

    private static Bytes encode(Bytes key, @Nullable Bytes value, List<Header> headers) {
        ByteWriter out = new ByteWriter(key.length() + (value == null ? 0 : value.length()) + FRAMING_BYTES);
        ChangeFormat.write(out, key, value, headers);
        return out.view();
    }

    void placeIn(Table found) {
        ChangeFormat format = new ChangeFormat();
        format.read(change.reader());
        int partition = found.partitionOf(format);
        partitionId = PartitionIds.of(found.id(), partition);
        shard = found.shardOf(partition);
    }

    /** Returns at least what the write takes in a batch. */
    int batchBytes() {
        return change.length() + FRAMING_BYTES;
    }

    /** Adds the write to a batch, which from then on has the only copy. */
    void moveInto(ByteWriter batch) {
        batch.writeVarint(partitionId);
        batch.writeRaw(change);
        change = Bytes.EMPTY;
    }

    int weight() {
        return weight;
    }
}
