package braid.replication;

import java.util.TreeMap;

/** The journal segments that hold a shard's checkpoint and later entries, so that a release copies only what it must. */
final class Footprint {
    private static final long NOWHERE = Long.MAX_VALUE;

    private final TreeMap<Long, Long> highestIndexBySegment = new TreeMap<>();
    private long checkpointSegment = NOWHERE;

    void add(Stored record, long segment) {
        if (record instanceof Stored.Entries more) {
            long last = more.entries().get(more.entries().size() - 1).index();
            highestIndexBySegment.merge(segment, last, Math::max);
        } else if (record instanceof Stored.Saved saved) {
            checkpointSegment = segment;
            highestIndexBySegment
                    .values()
                    .removeIf(index ->
                            saved.replacesLog() || index <= saved.checkpoint().index());
        } else if (record instanceof Stored.Removed) {
            checkpointSegment = NOWHERE;
            highestIndexBySegment.clear();
        }
    }

    boolean hasCheckpointBefore(long segment) {
        return checkpointSegment < segment;
    }

    /** Forgets the segments before this one, and returns the highest index in them, or 0. */
    long releaseEntriesBefore(long segment) {
        var released = highestIndexBySegment.headMap(segment);
        long highest = released.values().stream().reduce(0L, Math::max);
        released.clear();
        return highest;
    }
}
