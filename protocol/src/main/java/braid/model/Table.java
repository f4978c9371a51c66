package braid.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.wire.Bytes;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;

/**
 * A named set of partitions, and the arithmetic that leads from a key to its partition, slot and shard.
 *
 * <p>Each shard spans {@link #SLOTS_PER_SHARD} slots. A {@link Layout} divides slots, so it needs no line for each
 * table or partition. A key's hash points at a slot, the same in every table. The slots are cut into <em>ranges</em>.
 * Each range has its share of the partitions, and a key takes one of the range that it points at. So in any layout that
 * cuts no range, a key has the same stream in every table.
 *
 * @param delimiter if not empty, only a key's start, up to and including the first delimiter, picks its partition
 * @param shards the cluster's number of shards
 * @param ranges 0 for a table from release 0.3.0 or earlier. That is one range, which starts at a shard that differs
 *     between tables and wraps around.
 * @param evenRanges whether the ranges are cut as by {@link Layout#even}. Tables from release 0.5.0 or earlier have them
 *     as by {@link Layout#first}.
 * @param pinned whether each change stays in the partition that its producer names, and no key is hashed. Each partition
 *     is then one Kafka partition. It begins with one in each range. Those that it gains take the slots that follow the last of these, so
 *     partitions still rise with their slots, and readers can watch them before they exist.
 */
public record Table(
        int id,
        String name,
        int partitions,
        String delimiter,
        int shards,
        int ranges,
        boolean evenRanges,
        boolean pinned) {
    public static final long SLOTS_PER_SHARD = 1 << 20;

    /** How many of a hash's values point at one slot, if there is one shard. */
    private static final long HASHES_PER_SLOT = (1L << Integer.SIZE) / SLOTS_PER_SHARD;

    private static final XXHash32 HASH = XXHashFactory.safeInstance().hash32();

    /** Makes a table without ranges. */
    public Table(int id, String name, int partitions, String delimiter, int shards) {
        this(id, name, partitions, delimiter, shards, 0, false, false);
    }

    /**
     * Returns a new table that hashes keys, and whose ranges fit an even layout of so many streams if it has a partition
     * for each. With enough partitions, they also fit every layout of whole shards.
     */
    public static Table create(int id, String name, int partitions, String delimiter, int shards, int streams) {
        int commonFactor =
                BigInteger.valueOf(shards).gcd(BigInteger.valueOf(streams)).intValue();
        long fittingBoth = (long) shards * streams / commonFactor;
        int ranges = (int) (fittingBoth <= partitions ? fittingBoth : Math.min(streams, partitions));
        return new Table(id, name, partitions, delimiter, shards, ranges, true, false);
    }

    /** Returns a new table that keeps each change in the partition that its producer names. */
    public static Table createPinned(int id, String name, int partitions, int shards) {
        return new Table(id, name, partitions, "", shards, partitions, true, true);
    }

    /** Returns this pinned table with more partitions. */
    public Table grownTo(int more) {
        return new Table(id, name, more, delimiter, shards, ranges, evenRanges, pinned);
    }

    /** Returns whether its partitions begin at a slot in the middle, so that they do not rise with their slots. */
    public boolean wraps() {
        return ranges == 0 && turn() > 0;
    }

    /** Returns whether the table lacks a partition that a newer copy of the catalog may have. */
    public boolean mayGain(int partition) {
        return pinned && partition >= partitions && partition < Limits.STREAMS;
    }

    /** Returns the partition in which a change is saved. Throws if the table is pinned and the change names none of its own. */
    public int partitionOf(ChangeFormat change) {
        if (!pinned) {
            return change.hasKey() ? partitionOf(change.key()) : Math.floorMod(change.chosenPartition(), partitions);
        }
        if (!change.namesPartition()) {
            throw lackOfPartition();
        }
        if (change.chosenPartition() < 0 || change.chosenPartition() >= partitions) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Table '%s' has the partitions 0 to %d, and a change names %d."
                            .formatted(name, partitions - 1, change.chosenPartition()));
        }
        return change.chosenPartition();
    }

    /** Returns the partition of a key's hash. Throws if the table is pinned. */
    public int partitionOf(Bytes key) {
        if (pinned) {
            throw lackOfPartition();
        }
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
        if (pinned && partition >= ranges) {
            long last = slotOf(ranges - 1);
            return Math.min(last + partition - ranges + 1, (last / SLOTS_PER_SHARD + 1) * SLOTS_PER_SHARD - 1);
        }
        Range range = range(Layout.shareOf(partition, ranges, firstPartitions()));
        return range.firstSlot + ((partition - range.firstPartition) * range.slots + shift(range)) / range.partitions;
    }

    /** Returns the shard that had a partition when the cluster formed. {@link Owners#shardOf} says which has it now. */
    public int foundingShardOf(int partition) {
        if (!pinned && (evenRanges ? ranges % shards == 0 : ranges >= shards)) {
            // Each range lies within a shard, which spares most of the divisions.
            return (int) Layout.shareOf(Layout.shareOf(partition, ranges, partitions), shards, ranges);
        }
        return (int) (slotOf(partition) / SLOTS_PER_SHARD);
    }

    /** Returns how many partitions the table has in a range of slots. */
    public long countIn(long fromSlot, long toSlot) {
        long[] bounds = partitionsIn(fromSlot, toSlot).bounds();
        long end = PartitionIds.of(id, partitions);
        long count = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            count += Math.max(0, Math.min(end, bounds[i + 1]) - bounds[i]);
        }
        return count;
    }

    /** Returns the partitions in a range of slots, with those that a pinned table may yet gain there. */
    public PartitionSet partitionsIn(long fromSlot, long toSlot) {
        if (ranges == 0 && fromSlot < turn() && turn() < toSlot) {
            return PartitionSet.union(List.of(partitionsIn(fromSlot, turn()), partitionsIn(turn(), toSlot)));
        }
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

    /** Returns whether a layout cuts no range, and so gives each key the stream that its hash points at. */
    public boolean fits(Layout layout) {
        return layout.streams() == 1
                || (ranges > 0 && Arrays.stream(layout.starts()).allMatch(start -> rangeAt(start).firstSlot == start));
    }

    private BraidException lackOfPartition() {
        return new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                ("Table '%s' is partitioned by its producers, as is every topic that a Kafka client creates, and this"
                                + " write names no partition. Write to it with a Kafka client. For a table that all clients"
                                + " can write, run 'braid table create' before a Kafka client creates the topic.")
                        .formatted(name));
    }

    private record Range(long firstSlot, long slots, long firstPartition, long partitions) {}

    private Range rangeAt(long slot) {
        return range(evenRanges ? Layout.shareOf(slot, ranges, slots()) : Layout.firstStreamOf(slot, ranges, shards));
    }

    private long firstSlotOf(long range) {
        return evenRanges ? Layout.evenStartOf(range, ranges, shards) : Layout.firstStartOf(range, ranges, shards);
    }

    private Range range(long index) {
        long firstSlot = firstSlotOf(index);
        long firstPartition = index * firstPartitions() / ranges;
        return new Range(
                firstSlot,
                firstSlotOf(index + 1) - firstSlot,
                firstPartition,
                (index + 1) * firstPartitions() / ranges - firstPartition);
    }

    /** In a range of several shards the partitions start at one that differs between tables, so small tables spread. */
    private long shift(Range range) {
        return range.slots <= SLOTS_PER_SHARD ? 0 : id * SLOTS_PER_SHARD % range.slots;
    }

    private int firstPartitions() {
        return pinned ? ranges : partitions;
    }

    private int partitionsBefore(long slot) {
        if (pinned && slot > slotOf(ranges - 1)) {
            return slot > slotOf(Limits.STREAMS - 1) ? Limits.STREAMS : (int) (ranges + slot - slotOf(ranges - 1) - 1);
        }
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

    private static int lengthThrough(byte mark, Bytes key) {
        byte[] array = key.array();
        int end = key.offset() + key.length();
        for (int at = key.offset(); at < end; at++) {
            if (array[at] == mark) {
                return at + 1 - key.offset();
            }
        }
        return key.length();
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
        if (delimiter.length() == 1 && delimiter.charAt(0) < 0x80) { // The usual case, for every change.
            return lengthThrough((byte) delimiter.charAt(0), key);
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
