package braid.raft;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of a log that is in memory: all after its base, which is at or before the last checkpoint. */
public final class RaftLog {
    /** About what an entry takes in memory besides its payload, so that empty entries are bounded too. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** An entry, and the payload bytes of the log up to and including it. */
    private record Slot(Entry entry, long payloadEnd) {}

    private final List<Slot> slots = new ArrayList<>();
    private final TreeMap<Long, Members> membersFrom = new TreeMap<>();

    /** By stamp, the index of each entry after the base that starts a term. */
    private final TreeMap<Long, Long> termStarts = new TreeMap<>();

    private Slot base = new Slot(new Entry(0, 0, 0, Bytes.EMPTY, null), 0);
    private long baseIndex;
    private Members members;
    private @Nullable Checkpoint checkpoint;
    private long savedIndex;
    private long savingIndex;

    RaftLog(Members firstMembers, @Nullable Checkpoint checkpoint, List<Entry> entries) {
        members = firstMembers;
        membersFrom.put(0L, firstMembers);
        if (checkpoint != null) {
            replaceBy(checkpoint, 0);
        }
        append(entries);
        savedIndex = lastIndex();
        savingIndex = savedIndex;
    }

    public long baseIndex() {
        return baseIndex;
    }

    public long lastIndex() {
        return baseIndex() + slots.size();
    }

    /** Returns the last entry. If only a checkpoint is left of it, it has no payload. */
    public Entry lastEntry() {
        return entry(lastIndex());
    }

    LogPosition last() {
        return position(lastIndex());
    }

    LogPosition position(long index) {
        return new LogPosition(entry(index).term(), index);
    }

    public Entry entry(long index) {
        return slot(index).entry;
    }

    boolean holds(long index, long term) {
        return index >= baseIndex() && index <= lastIndex() && entry(index).term() == term;
    }

    /** Returns the last index at which this log could agree with one that has this position; maybe below the base. */
    long lastPossibleMatch(LogPosition other) {
        long index = Math.min(other.index(), lastIndex());
        while (index >= baseIndex() && entry(index).term() > other.term()) {
            index--;
        }
        return index;
    }

    /** Returns the entries after an index: as many as fit, and at least one if there is any. */
    public List<Entry> after(long index, long maxBytes) {
        List<Entry> entries = new ArrayList<>();
        for (long next = index + 1; next <= lastIndex(); next++) {
            if (!entries.isEmpty() && bytesBetween(index, next) > maxBytes) {
                break;
            }
            entries.add(entry(next));
        }
        return entries;
    }

    public long payloadBytesAfter(long index) {
        return slot(lastIndex()).payloadEnd - slot(Math.max(index, baseIndex())).payloadEnd;
    }

    /** Returns the memory of the entries that are kept only for other replicas. */
    public long bytesBeforeCheckpoint() {
        return bytesBetween(baseIndex(), checkpointIndex());
    }

    /** Returns the memory of the entries from the checkpoint through a later index. */
    public long bytesSinceCheckpoint(long through) {
        return bytesBetween(checkpointIndex(), through);
    }

    /** Returns the memory that the entries after an index take. */
    long bytesAfter(long index) {
        return bytesBetween(Math.max(index, baseIndex()), lastIndex());
    }

    long bytesBetween(long after, long through) {
        return slot(through).payloadEnd - slot(after).payloadEnd + (through - after) * ENTRY_OVERHEAD_BYTES;
    }

    /** Returns the latest members, which are in force from the moment they are in the log. */
    Members members() {
        return members;
    }

    public Members membersAt(long index) {
        return index >= membersIndex()
                ? members
                : requireNonNull(membersFrom.floorEntry(index)).getValue();
    }

    long membersIndex() {
        return membersFrom.lastKey();
    }

    /** Returns null if the term of a stamp began at or before the base. */
    @Nullable
    TermStart termStartAt(long stamp) {
        Map.Entry<Long, Long> start = termStarts.floorEntry(stamp);
        return start == null ? null : entry(start.getValue()).termStart();
    }

    List<Long> termStartsAfter(long index) {
        return List.copyOf(termStarts.tailMap(entry(index).stamp(), false).values());
    }

    /** Adds entries, in place of any from the index of the first. */
    void append(List<Entry> entries) {
        if (!entries.isEmpty() && entries.get(0).index() <= lastIndex()) {
            truncateAfter(entries.get(0).index() - 1);
        }
        for (Entry entry : entries) {
            Slot last = slot(lastIndex());
            boolean follows = entry.index() == lastIndex() + 1 && entry.stamp() > last.entry.stamp();
            check(follows, "An entry does not follow the log's last", entry, last.entry);
            slots.add(
                    new Slot(unshared(entry), last.payloadEnd + entry.payload().length()));
            if (entry.termStart() != null) {
                termStarts.put(entry.stamp(), entry.index());
            }
            if (entry.members() != null) {
                members = entry.members();
                membersFrom.put(entry.index(), members);
            }
        }
    }

    public @Nullable Checkpoint checkpoint() {
        return checkpoint;
    }

    public long checkpointIndex() {
        return checkpoint == null ? 0 : checkpoint.index();
    }

    Checkpoint takeCheckpoint(long index, Bytes state) {
        checkpoint = new Checkpoint(index, entry(index).term(), entry(index).stamp(), membersAt(index), state);
        return checkpoint;
    }

    /** Drops every entry. Until the next sync, the disk holds only what it did, of which the committed part is valid. */
    void replaceBy(Checkpoint installed, long commit) {
        slots.clear();
        termStarts.clear();
        rebase(installed.index(), installed.term(), installed.stamp(), 0);
        checkpoint = installed;
        members = installed.members();
        membersFrom.clear();
        membersFrom.put(installed.index(), members);
        unsaveAfter(commit);
    }

    /** Frees entries up to {@code limit} at most, keeping {@code slackBytes} of those before the checkpoint. */
    void forget(long limit, long slackBytes) {
        long index = baseIndex();
        while (index < Math.min(limit, checkpointIndex()) && bytesBetween(index, checkpointIndex()) > slackBytes) {
            index++;
        }
        if (index > baseIndex()) {
            Slot last = slot(index);
            slots.subList(0, (int) (index - baseIndex())).clear();
            rebase(index, last.entry.term(), last.entry.stamp(), last.payloadEnd);
            membersFrom.headMap(requireNonNull(membersFrom.floorKey(index))).clear();
        }
    }

    long savedIndex() {
        return savedIndex;
    }

    void onSyncStarted() {
        savingIndex = lastIndex();
    }

    void onSynced() {
        savedIndex = savingIndex;
    }

    private void rebase(long index, long term, long stamp, long payloadEnd) {
        baseIndex = index;
        termStarts.headMap(stamp, true).clear();
        base = new Slot(new Entry(index, term, stamp, Bytes.EMPTY, null), payloadEnd);
    }

    void truncateAfter(long index) {
        slots.subList((int) (index - baseIndex()), slots.size()).clear();
        termStarts.tailMap(entry(index).stamp(), false).clear();
        membersFrom.tailMap(index, false).clear();
        Map.Entry<Long, Members> latest = requireNonNull(membersFrom.lastEntry());
        members = latest.getValue();
        unsaveAfter(index);
    }

    private void unsaveAfter(long index) {
        savedIndex = Math.min(savedIndex, index);
        savingIndex = Math.min(savingIndex, index);
    }

    private Slot slot(long index) {
        return index == baseIndex() ? base : slots.get((int) (index - baseIndex() - 1));
    }

    /** A small payload must not keep alive the large message that it arrived in. */
    private static Entry unshared(Entry entry) {
        Bytes payload = entry.payload();
        return payload.array().length <= 3L * payload.length()
                ? entry
                : new Entry(
                        entry.index(),
                        entry.term(),
                        entry.stamp(),
                        Bytes.of(payload.copy()),
                        entry.members(),
                        entry.termStart());
    }
}
