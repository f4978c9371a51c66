package braid.replication;

import braid.journal.RecordAddress;
import braid.raft.Entry;
import braid.wire.Bytes;
import java.util.List;
import java.util.TreeMap;

/**
 * The journal segments that hold a shard's checkpoint and later entries, so that a release copies only what it must, and
 * history can point to what is kept.
 */
final class Footprint {
    private static final long NOWHERE = Long.MAX_VALUE;

    private final TreeMap<Long, Long> highestIndexBySegment = new TreeMap<>();
    private final TreeMap<Long, Long> addressByIndex = new TreeMap<>();
    private long checkpointSegment = NOWHERE;

    /** Notes a record, with the parts in which it was written or read. */
    void add(Stored record, List<Bytes> parts, RecordAddress place) {
        long segment = place.segment();
        if (record instanceof Stored.Entries more) {
            if (place.isKept() || !addressByIndex.isEmpty()) {
                locate(more.entries(), parts, place);
            }
            long last = more.entries().get(more.entries().size() - 1).index();
            highestIndexBySegment.merge(segment, last, Math::max);
        } else if (record instanceof Stored.Saved saved) {
            checkpointSegment = segment;
            (saved.replacesLog()
                            ? addressByIndex
                            : addressByIndex.headMap(saved.checkpoint().index(), true))
                    .clear();
            highestIndexBySegment
                    .values()
                    .removeIf(index ->
                            saved.replacesLog() || index <= saved.checkpoint().index());
        } else if (record instanceof Stored.Removed) {
            checkpointSegment = NOWHERE;
            highestIndexBySegment.clear();
            addressByIndex.clear();
        }
    }

    /** Returns where the latest copy of an entry's payload begins in a kept segment, or {@link RecordAddress#NOT_KEPT}. */
    long addressOf(long index) {
        return addressByIndex.getOrDefault(index, RecordAddress.NOT_KEPT);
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

    /** A payload is found as a slice of one of the parts.  */
    private void locate(List<Entry> entries, List<Bytes> parts, RecordAddress place) {
        int part = 0;
        long partAddress = place.address();
        for (Entry entry : entries) {
            addressByIndex.remove(entry.index());
            long address = partAddress;
            for (int next = part; place.isKept() && entry.payload().length() > 0 && next < parts.size(); next++) {
                int offset = parts.get(next).offsetOf(entry.payload());
                if (offset >= 0) {
                    addressByIndex.put(entry.index(), address + offset);
                    part = next;
                    partAddress = address;
                    break;
                }
                address += parts.get(next).length();
            }
        }
    }
}
