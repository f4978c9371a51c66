package braid.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.wire.Bytes;
import java.util.Arrays;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;

/**
 * A named set of partitions, and the arithmetic that leads from a key to its partition, slot and shard.
 *
 * <p>Each shard spans {@link #SLOTS_PER_SHARD} slots. A {@link Layout} divides slots, so it needs no line for each
 * table or partition. A key's hash points at a slot, the same in every table. The slots are cut into <em>ranges</em>, as
 * a first layout of so many streams would cut them. Each range has its share of the partitions, and a key takes one of
 * the range that it points at. So in any layout that cuts no range, a key has the same stream in every table.
 *
 * @param delimiter if not empty, only a key's start, up to and including the first delimiter, picks its partition
 * @param shards the cluster's number of shards
 * @param ranges 0 for a table from release 0.3.0 or earlier. That is one range, which starts at a shard that differs
 *     between tables and wraps around.
 */
public record Table(int id, String name, int partitions, String delimiter, int shards, int ranges) {
    public static final long SLOTS_PER_SHARD = 1 << 20;

    /** How many of a hash's values point at one slot, if there is one shard. */
    private static final long HASHES_PER_SLOT = (1L << Integer.SIZE) / SLOTS_PER_SHARD;

    private static final XXHash32 HASH = XXHashFactory.safeInstance().hash32();

    /** Makes a table without ranges. */
    public Table(int id, String name, int partitions, String delimiter, int shards) {
        this(id, name, partitions, delimiter, shards, 0);
    }

    /**
     * Returns a new table whose ranges fit a first layout of so many streams, if it has a partition for each. With a
     * partition for each shard, they also fit every first layout of whole shards.
     */
    public static Table create(int id, String name, int partitions, String delimiter, int shards, int streams) {
        // A shard has this many streams or one more. Ranges that fit both are all alike, and so are their partitions.
        long fewest = streams / shards;
        long alike = shards * Math.max(1, streams % shards == 0 ? fewest : fewest * (fewest + 1));
        int ranges = (int) (alike <= partitions ? alike : Math.min(streams, partitions));
        return new Table(id, name, partitions, delimiter, shards, ranges);
    }

    /** Returns the partition of a change's key, or the one that a change without a key names. */
    public int partitionOf(ChangeFormat change) {
        return change.hasKey() ? partitionOf(change.key()) : Math.floorMod(change.chosenPartition(), partitions);
    }

    public int partitionOf(Bytes key) {
        long hash = hashOf(key, hashedLength(key));
        if (ranges == 0) {
            return (int) ((hash * partitions) >>> Integer.SIZE);
        }
        long point = hash * shards;
        Range range = rangeAt(point / HASHES_PER_SLOT);
        long within = point - range.firstSlot * HASHES_PER_SLOT;
        return (int) (range.firstPartition + within * range.partitions / (range.slots * HASHES_PER_SLOT));
    }

    public long slotOf(int partition) {
        if (ranges == 0) {
            return (partition * slots() / partitions + turn()) % slots();
        }
        Range range = range(Layout.shareOf(partition, ranges, partitions));
        return range.firstSlot + ((partition - range.firstPartition) * range.slots + shift(range)) / range.partitions;
    }

    public int shardOf(int partition) {
        if (ranges >= shards) { // Then each range lies within a shard, which spares most of the divisions.
            return (int) Layout.shareOf(Layout.shareOf(partition, ranges, partitions), shards, ranges);
        }
        return (int) (slotOf(partition) / SLOTS_PER_SHARD);
    }

    /** Returns the partitions in a range of slots that lies within one shard. */
    public PartitionSet partitionsIn(long fromSlot, long toSlot) {
        long from = distanceTo(fromSlot);
        return PartitionSet.range(
                PartitionIds.of(id, partitionsBefore(from)),
                PartitionIds.of(id, partitionsBefore(from + toSlot - fromSlot)));
    }

    /**
     * Returns the one partition that takes a stream's changes without a key, or if the stream has none, the next. The
     * choice differs between tables, to spread them. It must never change, or such changes would lose their order.
     */
    public int partitionWithoutKey(Layout first, int stream) {
        long from = distanceTo(first.starts()[stream]);
        int lowest = partitionsBefore(from);
        int count = partitionsBefore(from + first.endOf(stream, shards) - first.starts()[stream]) - lowest;
        Bytes text = Bytes.utf8(name);
        return (int) ((lowest + ((hashOf(text, text.length()) * count) >>> Integer.SIZE)) % partitions);
    }

    /** Returns whether a first layout of so many streams gives each key the stream that its hash points at. */
    public boolean fits(int streams) {
        return streams == 1
                || (ranges > 0
                        && Arrays.stream(Layout.first(streams, shards).starts())
                                .allMatch(start -> rangeAt(start).firstSlot == start));
    }

    private record Range(long firstSlot, long slots, long firstPartition, long partitions) {}

    private Range rangeAt(long slot) {
        return range(Layout.firstStreamOf(slot, ranges, shards));
    }

    private Range range(long index) {
        long firstSlot = Layout.firstStartOf(index, ranges, shards);
        long firstPartition = index * partitions / ranges;
        return new Range(
                firstSlot,
                Layout.firstStartOf(index + 1, ranges, shards) - firstSlot,
                firstPartition,
                (index + 1) * partitions / ranges - firstPartition);
    }

    /** In a range of several shards the partitions start at one that differs between tables, so small tables spread. */
    private long shift(Range range) {
        return range.slots <= SLOTS_PER_SHARD ? 0 : id * SLOTS_PER_SHARD % range.slots;
    }

    private int partitionsBefore(long slot) {
        if (ranges == 0 || slot == slots()) {
            return (int) ((slot * partitions + slots() - 1) / slots());
        }
        Range range = rangeAt(slot);
        long distance = (slot - range.firstSlot) * range.partitions - shift(range);
        return (int) (range.firstPartition + (distance + range.slots - 1) / range.slots);
    }

    private long distanceTo(long slot) {
        return ranges == 0 ? Math.floorMod(slot - turn(), slots()) : slot;
    }

    private static long hashOf(Bytes bytes, int length) {
        return Integer.toUnsignedLong(HASH.hash(bytes.array(), bytes.offset(), length, 0));
    }

    private long slots() {
        return shards * SLOTS_PER_SHARD;
    }

    private long turn() {
        return id % shards * SLOTS_PER_SHARD;
    }

    private int hashedLength(Bytes key) {
        if (delimiter.isEmpty()) {
            return key.length();
        }
        byte[] mark = delimiter.getBytes(UTF_8);
        for (int at = 0; at + mark.length <= key.length(); at++) {
            int same = 0;
            while (key.array()[key.offset() + at + same] == mark[same]) {
                if (++same == mark.length) {
                    return at + same;
                }
            }
        }
        return key.length();
    }
}
