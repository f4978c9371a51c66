package braid.replication;

import braid.raft.Checkpoint;
import braid.raft.Entry;
import braid.raft.HardState;
import braid.raft.Members;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the sound records of a damaged journal say of one shard. Unlike a {@link Replay}, it allows for gaps between them. An only
 * voter replaces no entry, so any checkpoint with the entries that follow on is a state that its log once had.
 */
final class LogRemains {
    private final TreeMap<Long, Entry> entries = new TreeMap<>();
    private @Nullable Checkpoint checkpoint;
    private long term;
    private long commit;

    void add(Stored record) {
        if (record instanceof Stored.State latest) {
            term = Math.max(term, latest.state().term());
        } else if (record instanceof Stored.Entries more) {
            commit = Math.max(commit, more.commit());
            more.entries().forEach(entry -> entries.put(entry.index(), entry));
        } else if (record instanceof Stored.Saved saved && saved.checkpoint().index() >= base().index()) {
            checkpoint = saved.checkpoint();
            entries.headMap(checkpoint.index(), true).clear();
        } else if (record instanceof Stored.Removed) {
            checkpoint = null;
            entries.clear();
        }
    }

    long commit() {
        return commit;
    }

    /** Returns where the log ends before its first gap. */
    long lastIndex() {
        return base().index() + unbroken().size();
    }

    boolean hasOnlyVoter(int node) {
        Members members = base().members();
        for (Entry entry : unbroken()) {
            members = entry.members() == null ? members : entry.members();
        }
        return members != null && members.isOnlyVoter(node);
    }

    /** Returns the records of an only voter's log up to its first gap. */
    List<Stored> asRecords(int shard, int node) {
        List<Entry> log = unbroken();
        long highest = log.stream().mapToLong(Entry::term).reduce(Math.max(term, base().term()), Math::max);
        List<Stored> records = new ArrayList<>();
        records.add(new Stored.State(
                shard, new HardState(highest, false, false, Members.of(List.of(node)), null, true, false)));
        if (checkpoint != null) {
            records.add(new Stored.Saved(shard, checkpoint, true));
        }
        log.forEach(entry ->
                records.add(new Stored.Entries(shard, List.of(entry), false, Math.min(commit, entry.index()))));
        return records;
    }

    private Entry base() {
        return checkpoint == null
                ? new Entry(0, 0, 0, Bytes.EMPTY, null)
                : new Entry(
                        checkpoint.index(), checkpoint.term(), checkpoint.stamp(), Bytes.EMPTY, checkpoint.members());
    }

    private List<Entry> unbroken() {
        List<Entry> log = new ArrayList<>();
        Entry last = base();
        for (Entry next : entries.tailMap(last.index(), false).values()) {
            if (next.index() != last.index() + 1 || next.term() < last.term() || next.stamp() <= last.stamp()) {
                break;
            }
            log.add(next);
            last = next;
        }
        return log;
    }
}
