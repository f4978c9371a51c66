package braid.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.wire.Bytes;
import java.util.Arrays;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;

/**
 * A named set of partitions, and the arithmetic that leads from a key to its partition, slot and shard.
 *
 * <p>Each shard spans {@link #SLOTS_PER_SHARD} slots, and a table's partitions lie evenly over all slots, starting at
 * a shard that differs between tables. A {@link Layout} divides slots, so it needs no line for each table or partition.
 *
 * @param delimiter if not empty, only a key's start, up to and including the first delimiter, picks its partition
 * @param shards the cluster's number of shards
 */
public record Table(int id, String name, int partitions, String delimiter, int shards) {
    public static final long SLOTS_PER_SHARD = 1 << 20;

    private static final XXHash32 HASH = XXHashFactory.safeInstance().hash32();

    public int partitionOf(Bytes key) {
        int hash = HASH.hash(key.array(), key.offset(), hashedLength(key), 0);
        return (int) ((Integer.toUnsignedLong(hash) * partitions) >>> 32);
    }

    public long slotOf(int partition) {
        return (partition * slots() / partitions + firstSlot()) % slots();
    }

    public int shardOf(int partition) {
        return (int) (slotOf(partition) / SLOTS_PER_SHARD);
    }

    /** Returns the partitions in a range of slots that lies within one shard. */
    public PartitionSet partitionsIn(long fromSlot, long toSlot) {
        long from = Math.floorMod(fromSlot - firstSlot(), slots());
        return PartitionSet.range(firstIdFrom(from), firstIdFrom(from + toSlot - fromSlot));
    }

    private long firstIdFrom(long distance) {
        return PartitionIds.of(id, (int) ((distance * partitions + slots() - 1) / slots()));
    }

    private long slots() {
        return shards * SLOTS_PER_SHARD;
    }

    private long firstSlot() {
        return id % shards * SLOTS_PER_SHARD;
    }

    private int hashedLength(Bytes key) {
        if (!delimiter.isEmpty()) {
            byte[] mark = delimiter.getBytes(UTF_8);
            for (int end = mark.length; end <= key.length(); end++) {
                int at = key.offset() + end - mark.length;
                if (key.array()[at] == mark[0]
                        && Arrays.equals(key.array(), at, at + mark.length, mark, 0, mark.length)) {
                    return end;
                }
            }
        }
        return key.length();
    }
}
