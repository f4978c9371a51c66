package braid.replication;

import braid.journal.RecordAddress;
import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.HardState;
import braid.raft.Tombstone;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the journal says of one shard. It starts mid-history, so entries may come before what they follow. */
final class Replay {
    final Footprint footprint = new Footprint();
    private final TreeMap<Long, Entry> entries = new TreeMap<>();
    private long commit;
    private @Nullable HardState state;
    private @Nullable Checkpoint checkpoint;
    private @Nullable Tombstone tombstone;

    void add(Stored record, Bytes encoded, RecordAddress place) {
        footprint.add(record, List.of(encoded), place);
        add(record);
    }

    void add(Stored record) {
        if (record instanceof Stored.State latest) {
            state = latest.state();
            tombstone = null;
        } else if (record instanceof Stored.Entries more) {
            if (!more.copies()) {
                entries.tailMap(more.entries().get(0).index()).clear();
            }
            commit = more.commit();
            more.entries().forEach(entry -> entries.put(entry.index(), entry));
        } else if (record instanceof Stored.Saved saved) {
            checkpoint = saved.checkpoint();
            (saved.replacesLog() ? entries : entries.headMap(checkpoint.index(), true)).clear();
        } else if (record instanceof Stored.Removed removed) {
            tombstone = removed.tombstone();
            state = null;
            checkpoint = null;
            commit = 0;
            entries.clear();
        }
    }

    /** Returns null if the replica was removed. */
    @Nullable
    HardState state() {
        return state;
    }

    @Nullable
    Tombstone tombstone() {
        return tombstone;
    }

    @Nullable
    Checkpoint checkpoint() {
        return checkpoint;
    }

    long commit() {
        return commit;
    }

    List<Entry> entries() {
        return new ArrayList<>(entries.values());
    }
}
