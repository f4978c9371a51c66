package braid.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which stream has which slots (see {@link Table}), as ranges.
 *
 * @param version the number of the proposal that made it; 0 for a feed's first
 * @param since it governs changes with stamps above this
 * @param starts the first slot of each range, rising from 0; a range lasts until the next
 * @param owners the stream of each range
 */
public record Layout(long version, long since, int streams, long[] starts, int[] owners) {
    /** Returns the number of streams for a feed that asks for none: one for every three shards. */
    public static int defaultStreams(int shards) {
        return Math.max(1, Math.min(shards / 3, Limits.STREAMS));
    }

    /** Returns a first layout with whole shards for each stream, or with more streams than shards, part of one. */
    public static Layout first(int streams, int shards) {
        return startingAt(streams, stream -> firstStartOf(stream, streams, shards));
    }

    /** Returns a first layout with equally many slots for each stream. It is {@link #first} if one number divides the other. */
    public static Layout even(int streams, int shards) {
        return startingAt(streams, stream -> evenStartOf(stream, streams, shards));
    }

    private static Layout startingAt(int streams, IntToLongFunction startOfStream) {
        long[] starts = new long[streams];
        Arrays.setAll(starts, startOfStream);
        return new Layout(
                0, Stamps.NONE, streams, starts, IntStream.range(0, streams).toArray());
    }

    static long evenStartOf(long stream, long streams, long shards) {
        return stream * shards * Table.SLOTS_PER_SHARD / streams;
    }

    /** Returns the slot at which a stream of a {@link #first} layout starts, or for {@code streams} the end of all. */
    static long firstStartOf(long stream, long streams, long shards) {
        if (streams <= shards) {
            return stream * shards / streams * Table.SLOTS_PER_SHARD;
        }
        long shard = shareOf(stream, shards, streams);
        long first = shard * streams / shards;
        long count = (shard + 1) * streams / shards - first;
        return shard * Table.SLOTS_PER_SHARD + (stream - first) * Table.SLOTS_PER_SHARD / count;
    }

    /** Returns a slot's stream in a {@link #first} layout, without making the layout. */
    static long firstStreamOf(long slot, long streams, long shards) {
        long shard = slot / Table.SLOTS_PER_SHARD;
        if (streams <= shards) {
            return shareOf(shard, streams, shards);
        }
        long first = shard * streams / shards;
        long count = (shard + 1) * streams / shards - first;
        return first + shareOf(slot % Table.SLOTS_PER_SHARD, count, Table.SLOTS_PER_SHARD);
    }

    /** Returns the share that holds an item, if share {@code n} starts at item {@code n * items / shares}. */
    static long shareOf(long item, long shares, long items) {
        return ((item + 1) * shares - 1) / items;
    }

    public int streamOf(long slot) {
        return owners[rangeOf(slot)];
    }

    /** Returns the slot after the last of a range. */
    public long endOf(int range, int shards) {
        return range + 1 < starts.length ? starts[range + 1] : shards * Table.SLOTS_PER_SHARD;
    }

    /** Returns what taking over from an earlier layout means for a stream, or null if it means nothing. */
    public @Nullable HandOff handOffFrom(Layout earlier, int stream) {
        TreeSet<Integer> givers = othersOnSlotsOf(stream, earlier);
        boolean changed = (stream < earlier.streams) != (stream < streams)
                || !givers.isEmpty()
                || !earlier.othersOnSlotsOf(stream, this).isEmpty();
        return changed ? new HandOff(version, since, List.copyOf(givers), streams, stream >= streams) : null;
    }

    /** Returns the streams for which {@link #handOffFrom} has one, in one pass. */
    public BitSet streamsChangedFrom(Layout earlier) {
        BitSet changed = new BitSet();
        changed.set(Math.min(streams, earlier.streams), Math.max(streams, earlier.streams));
        for (int range = 0, before = 0; range < starts.length; ) {
            if (owners[range] != earlier.owners[before]) {
                changed.set(owners[range]);
                changed.set(earlier.owners[before]);
            }
            long end = limitOf(range);
            long endBefore = earlier.limitOf(before);
            range += end <= endBefore ? 1 : 0;
            before += endBefore <= end ? 1 : 0;
        }
        return changed;
    }

    /** Returns the other streams to which another layout gives some of the slots that this one gives to a stream. */
    private TreeSet<Integer> othersOnSlotsOf(int stream, Layout other) {
        TreeSet<Integer> others = new TreeSet<>();
        for (int range = 0; range < starts.length; range++) {
            if (owners[range] == stream) {
                long end = limitOf(range);
                for (int at = other.rangeOf(starts[range]); at < other.starts.length && other.starts[at] < end; at++) {
                    others.add(other.owners[at]);
                }
            }
        }
        others.remove(stream);
        return others;
    }

    /** Like {@link #endOf}, but the last range has no end. */
    private long limitOf(int range) {
        return range + 1 < starts.length ? starts[range + 1] : Long.MAX_VALUE;
    }

    private int rangeOf(long slot) {
        int at = Arrays.binarySearch(starts, slot);
        return at >= 0 ? at : -at - 2;
    }
}
