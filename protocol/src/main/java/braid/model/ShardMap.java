package braid.model;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which shard has the changes of each slot at each stamp. It never changes, so any thread may read it.
 *
 * <p>A <em>move</em> ends some shards and begins others, with higher numbers, over the same slots. So a slot belongs, at a
 * stamp, to the lowest-numbered shard that has it and has not ended before. A shard leaves the map once its history is gone.
 * Its successors then answer for its stamps, since they know where each partition ended.
 *
 * <p>A map may be out of date, but is never wrong about an ended shard. A shard that it takes for open says {@code MOVED}
 * when asked about anything after its end.
 */
public final class ShardMap implements SlotShards {
    public static final ShardMap NONE = new ShardMap(List.of());

    private final SortedMap<Integer, ShardRange> byShard = new TreeMap<>();
    private final List<ShardRange> ranges;
    private final Owners now;
    private final long lastEnd;
    private final long version;

    /** Leaves out the shards that answer for no stamp. */
    public ShardMap(Collection<ShardRange> all) {
        all.stream().filter(range -> range.until() != Stamps.NONE).forEach(range -> byShard.put(range.shard(), range));
        ranges = List.copyOf(byShard.values());
        now = new Owners(ranges.stream().filter(ShardRange::isOpen).toList());
        version = ranges.stream()
                .filter(ShardRange::isOpen)
                .mapToLong(range -> (range.to() - range.from()) * (range.shard() + 1))
                .sum();
        lastEnd = ranges.stream()
                .filter(range -> !range.isOpen())
                .mapToLong(ShardRange::until)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Returns the map of a cluster with so many shards, in which nothing has moved. */
    public static ShardMap founding(int shards) {
        return new ShardMap(
                IntStream.range(0, shards).mapToObj(ShardRange::founding).toList());
    }

    /** Returns the ranges of all shards, ended or not, by number. */
    public List<ShardRange> ranges() {
        return ranges;
    }

    /** Returns null for a shard that has not begun, or whose history is gone. */
    public @Nullable ShardRange range(int shard) {
        return byShard.get(shard);
    }

    public boolean isOpen(int shard) {
        ShardRange range = range(shard);
        return range != null && range.isOpen();
    }

    /** Returns the shards that take changes. */
    public Owners now() {
        return now;
    }

    /** Returns the shards that answer for a stamp. */
    public Owners at(long stamp) {
        return stamp > lastEnd
                ? now
                : new Owners(
                        ranges.stream().filter(range -> range.until() >= stamp).toList());
    }

    /** Returns the part of this map that answers for the stamps above one. */
    public ShardMap above(long stamp) {
        return lastEnd == Long.MIN_VALUE
                ? this
                : new ShardMap(ranges.stream()
                        .filter(range -> range.isOpen() || range.until() > stamp)
                        .toList());
    }

    /** Returns the shards that had any of a shard's slots before it and are still in the map, oldest first. */
    public List<ShardRange> before(int shard) {
        ShardRange own = range(shard);
        return own == null
                ? List.of()
                : byShard.headMap(shard).values().stream()
                        .filter(range -> range.overlaps(own.from(), own.to()))
                        .toList();
    }

    /** Returns the shards that had each slot next after an ended shard, or that answer for those. Ask only about its slots. */
    public Owners after(int shard) {
        return new Owners(ranges.stream()
                .filter(range -> range.shard() > shard || range.isOpen())
                .toList());
    }

    /** Returns a number that rises with each move, since slots only pass to higher-numbered shards. It falls if the catalog loses one. */
    public long version() {
        return version;
    }

    /** Returns whether a shard answers for a stamp only in the place of retired ones, whose epochs it does not know. */
    public boolean standsIn(int shard, long stamp) {
        ShardRange range = range(shard);
        return range != null
                && range.since() != Stamps.NONE
                && stamp <= range.since()
                && before(shard).isEmpty();
    }

    /** Returns where a shard takes over for a reader at a position. What lies before that is its predecessors' to answer for. */
    public Position startIn(int shard, Position reader) {
        long since = requireNonNull(range(shard)).since();
        return reader.completeStamp() >= since || since == Stamps.NONE || standsIn(shard, since)
                ? reader
                : Position.passed(since);
    }

    /** Returns whether a shard ended exactly at a stamp, so that the next stamp has other shards. */
    public boolean hasEndAt(long stamp) {
        return stamp <= lastEnd && ranges.stream().anyMatch(range -> range.until() == stamp);
    }

    /** Visits the shards oldest first. */
    @Override
    public void forEachIn(long from, long to, Visitor visitor) {
        for (ShardRange range : ranges) {
            if (from < to && range.overlaps(from, to)) {
                visitor.accept(range.shard(), Math.max(from, range.from()), Math.min(to, range.to()));
            }
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this || (other instanceof ShardMap that && ranges.equals(that.ranges));
    }

    @Override
    public int hashCode() {
        return ranges.hashCode();
    }

    @Override
    public String toString() {
        return ranges.toString();
    }
}
