package braid.shard;

import braid.host.HeapShare;
import braid.partition.PartitionLogs;
import braid.shard.Command.Block;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part of the heap for what grows with the number of its changes, and not with their bytes. It has that much for
 * each of: the index of its open window, that of the last durable one, and its writers' receipts.
 */
public final class ReplicaRoom {

    private final Shards shards;
    private final PartitionLogs logs;

    ReplicaRoom(Shards shards, PartitionLogs logs) {
        this.shards = shards;
        this.logs = logs;
    }

    /** Returns the room on this node, which its blocks impose on all replicas while it leads. */
    public int kib() {
        long bytes = HeapShare.REPLICAS.of(shards.context.host())
                / 3
                / Math.max(1, shards.all().size());
        return (int) Math.max(1, bytes >> 10);
    }

    /** Returns the room that an entry imposes. */
    static long bytesBy(@Nullable Command command) {
        return command instanceof Block block && block.roomKib() > 0 ? (long) block.roomKib() << 10 : Long.MAX_VALUE;
    }

    /** Returns whether this replica should wait for the disk before it applies more. */
    boolean isAheadOfDisk() {
        return logs.waitingIndexBytes() > (long) kib() << 10
                && shards.all().stream()
                                .mapToLong(shard -> shard.logs().waitingIndexBytes())
                                .sum()
                        > HeapShare.WAITING_INDEXES.of(shards.context.host());
    }
}
