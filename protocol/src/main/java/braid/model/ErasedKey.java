package braid.model;

/**
 * Says that each change of a key in one shard, up to a stamp, is a delete without headers.
 *
 * @param partition the key's, or {@link #ANY_PARTITION} in a pinned table
 */
public record ErasedKey(int table, int partition, KeyDigest digest, long through) {
    public static final int ANY_PARTITION = -1;

    public PartitionSet partitions() {
        return partition == ANY_PARTITION
                ? PartitionSet.ofTables(table)
                : PartitionSet.of(PartitionIds.of(table, partition));
    }
}
