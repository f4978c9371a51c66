package braid.raft;

import java.util.List;
import java.util.stream.Stream;

/**
 * Compares this replica's log with another by their terms' random ids. Raft takes two entries with one term and index for the
 * same, but a history that begins from older disks uses both again.
 */
final class Ancestry {
    private final ReplicaState self;
    private final RaftLog log;

    Ancestry(ReplicaState self, RaftLog log) {
        this.self = self;
        this.log = log;
    }

    EntryId committed() {
        return idOf(self.commit());
    }

    /** Returns the last committed entry, and then the first of each later term. */
    List<EntryId> outline() {
        return outlineFrom(self.commit());
    }

    /** Returns whether this replica has committed another entry in the place of one. */
    boolean contradicts(EntryId committed) {
        return committed.index() <= self.commit() && lacks(committed);
    }

    boolean lacks(EntryId entry) {
        if (entry.index() > log.lastIndex()) {
            return true;
        }
        Entry own = log.entry(Math.max(entry.index(), log.baseIndex()));
        boolean fits = entry.index() < log.baseIndex()
                ? entry.term() <= own.term() && entry.stamp() < own.stamp()
                : entry.term() == own.term() && entry.stamp() == own.stamp();
        return !fits || differ(entry.termId(), termIdAt(entry.stamp()));
    }

    /** Returns whether terms and indexes show truly where a log with this {@link #outline} agrees with this one. */
    boolean canLead(List<EntryId> outline) {
        List<EntryId> own = outlineFrom(log.baseIndex());
        return outline.stream().limit(1).noneMatch(this::lacks)
                && outline.stream()
                        .noneMatch(other -> own.stream()
                                .anyMatch(
                                        each -> each.term() == other.term() && differ(each.termId(), other.termId())));
    }

    private List<EntryId> outlineFrom(long index) {
        return Stream.concat(Stream.of(index), log.termStartsAfter(index).stream())
                .map(this::idOf)
                .toList();
    }

    private EntryId idOf(long index) {
        Entry entry = log.entry(index);
        return new EntryId(entry.term(), index, entry.stamp(), termIdAt(entry.stamp()));
    }

    private int termIdAt(long stamp) {
        TermStart start = log.termStartAt(stamp);
        return start != null
                ? start.id()
                : self.environment.termIdAt(
                        Math.min(stamp, log.entry(log.baseIndex()).stamp()));
    }

    private static boolean differ(int one, int other) {
        return one != other && one != EntryId.UNKNOWN && other != EntryId.UNKNOWN;
    }
}
