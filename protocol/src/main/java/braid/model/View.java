package braid.model;

import java.util.SortedMap;

/**
 * One readable sequence of changes.
 *
 * @param feed the feed's id
 * @param identity the feed's {@link Feed#identity()}
 * @param stream a stream's number, {@link #WHOLE_FEED}, or for a table's own feed {@link #partition(int)}
 * @param firstLayout whether to keep the feed's first layout for good, with no hand-offs, as a Kafka topic does
 */
public record View(int feed, long identity, int stream, boolean firstLayout) {
    public static final int WHOLE_FEED = -1;

    public static View of(Feed feed, int stream) {
        return new View(feed.id(), feed.identity(), stream, false);
    }

    /** Returns the stand-in for a stream number that selects one partition of a table. */
    public static int partition(int partition) {
        return -2 - partition;
    }

    /** Undoes {@link #partition(int)}. */
    public static int partitionOf(int stream) {
        return -2 - stream;
    }

    /** Returns whether moves and resizes change what this view holds. */
    public boolean followsLayouts() {
        return stream >= 0 && !firstLayout;
    }

    /** Returns whether the feed has this view. */
    public boolean existsIn(Feed of) {
        if (stream < WHOLE_FEED) {
            return of.isTable() && partitionOf(stream) < of.tables().get(0).partitions();
        }
        return stream
                < (firstLayout ? of.layouts().get(0).streams() : of.homes().size());
    }

    /** Returns the refusal for a cursor of this view, which its feed lacks. A feed keeps every stream, unless the catalog goes back. */
    public BraidException lostIn(Feed of) {
        return new BraidException(
                ErrorCode.CURSOR_UNSAFE,
                "Feed '%s' has no stream %d since a restore or a recovery of the catalog took back a resize. Check your copy, then read all streams from an earlier time."
                        .formatted(of.name(), stream));
    }

    /** Returns the shard, among those of some stamp, on whose replicas this view is normally merged. */
    public int homeIn(Feed of, Owners owners) {
        return stream >= 0
                ? owners.shardAt(of.homeSlot(stream))
                : of.partitionsOf(stream, of.layout(), owners).firstKey();
    }

    /** Returns the layout by which this view gets the changes of a stamp. */
    public Layout layoutAt(Feed of, long stamp) {
        return firstLayout ? of.layouts().get(0) : of.layoutAt(stamp);
    }

    /** Returns the stamp of the hand-off that gave this view the partitions that it has at a stamp, if any did. */
    public long handOffBelow(HandOffIndex of, long stamp) {
        return followsLayouts() ? of.lastBelow(stream, stamp) : Stamps.NONE;
    }

    /** Returns the epoch at a position, from the sum of its shards' epochs at the position's stamp. */
    public int epochAt(HandOffIndex of, Position position, int shards) {
        long stamp = position.stamp();
        boolean passed = position.equals(Position.passed(stamp));
        return Lineage.withHandOffs(
                shards, stamp, handOffBelow(of, stamp), passed ? handOffBelow(of, stamp + 1) : Stamps.NONE);
    }

    /** Returns by shard what is merged for a stamp. The home holds the fences, so it counts even with no partition. */
    public SortedMap<Integer, PartitionSet> partitionsAt(Feed of, ShardMap shards, long stamp) {
        return partitionsIn(of, layoutAt(of, stamp), shards.at(stamp));
    }

    public SortedMap<Integer, PartitionSet> partitionsIn(Feed of, Layout layout, Owners owners) {
        SortedMap<Integer, PartitionSet> partitions = of.partitionsOf(stream, layout, owners);
        if (stream >= 0) {
            partitions.putIfAbsent(homeIn(of, owners), PartitionSet.NONE);
        }
        return partitions;
    }
}
