package braid.postgres;

import static java.util.Objects.requireNonNull;

import braid.postgres.Doubts.OtherLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Gathers a session's {@link Doubts}, and holds each against the surveys until one settles it. */
final class DoubtTracker {
    private final Map<String, List<OtherLayout>> layouts = new HashMap<>();
    private final Map<String, Integer> lastWriters;
    private final Map<Long, Doubts.Skip> skipped;
    private final Map<String, Long> relabelled;
    private final Map<String, String> failedCopies;

    DoubtTracker(Doubts start) {
        start.layouts().forEach((table, seen) -> layouts.put(table, new ArrayList<>(seen)));
        lastWriters = new HashMap<>(start.lastWriters());
        skipped = new HashMap<>(start.skipped());
        relabelled = new HashMap<>(start.relabelled());
        failedCopies = new HashMap<>(start.failedCopies());
    }

    Doubts doubts() {
        Map<String, List<OtherLayout>> seen = new HashMap<>();
        layouts.forEach((table, others) -> seen.put(table, List.copyOf(others)));
        return new Doubts(
                seen, Map.copyOf(lastWriters), Map.copyOf(skipped), Map.copyOf(relabelled), Map.copyOf(failedCopies));
    }

    void onOtherLayout(Table table, Layout layout, int xid) {
        List<OtherLayout> seen = layouts.computeIfAbsent(table.id(), id -> new ArrayList<>());
        if (seen.stream().noneMatch(other -> other.layout().equals(layout))) {
            seen.add(new OtherLayout(layout, xid));
        }
    }

    /** Returns whether a row was passed on with other columns than the first ones of this definition, and forgets those rows. */
    boolean takeMisfits(Table table, Snapshot snapshot) {
        List<OtherLayout> seen = layouts.get(table.id());
        if (seen == null) {
            return false;
        }
        Layout own = table.layout();
        seen.removeIf(other -> own.startsWith(other.layout()));
        // The others may come of a migration that this survey was too early for.
        boolean misfits = seen.removeIf(other -> snapshot.sees(other.xid()));
        if (seen.isEmpty()) {
            layouts.remove(table.id());
        }
        return misfits;
    }

    void onPartitionWritten(Table partition, int xid) {
        lastWriters.put(partition.id(), xid);
    }

    boolean wasWritten(Table partition) {
        return lastWriters.containsKey(partition.id());
    }

    boolean wasWrittenAfter(Table partition, Snapshot snapshot) {
        return wasWritten(partition) && !snapshot.sees(requireNonNull(lastWriters.get(partition.id())));
    }

    void onSkipped(long oid, Doubts.Skip skip) {
        skipped.put(oid, skip);
    }

    boolean wasSkipped(long oid) {
        return skipped.containsKey(oid);
    }

    /** Returns the skipped tables that this survey would have found if they were still there. */
    List<Table> vanished(Snapshot snapshot, Set<Long> found) {
        List<Table> vanished = new ArrayList<>();
        skipped.forEach((oid, skip) -> {
            if (skip.vanished() != null && snapshot.sees(skip.xid()) && !found.contains(oid)) {
                vanished.add(skip.vanished());
            }
        });
        return vanished;
    }

    void onRelabelled(Table table, long markerXid) {
        relabelled.put(table.id(), markerXid);
    }

    /** Returns, once, that every row with a type's old text has come. */
    boolean takeDueCopy(Table table, Snapshot snapshot) {
        return snapshot.xmin() > relabelled.getOrDefault(table.id(), Long.MAX_VALUE)
                && relabelled.remove(table.id()) != null;
    }

    void onCopyFailed(Table table, String reason) {
        failedCopies.put(table.id(), reason);
    }

    void onChunkRead(Table table) {
        failedCopies.remove(table.id());
    }

    /** A truncation or a suspension ends a table's copy, and its failure with it. */
    void keepFailuresOf(Predicate<String> hasWork) {
        failedCopies.keySet().removeIf(hasWork.negate());
    }

    /** Forgets what a survey with this snapshot has accounted for, and the tables that are no longer captured. */
    void onSurveyed(Snapshot snapshot, Set<Long> found, Set<String> captured, Set<String> suspended) {
        lastWriters.values().removeIf(snapshot::sees);
        lastWriters.keySet().removeIf(id -> !captured.contains(id) && !suspended.contains(id));
        skipped.entrySet()
                .removeIf(skip -> found.contains(skip.getKey())
                        || snapshot.sees(skip.getValue().xid()));
        layouts.keySet().retainAll(captured);
        relabelled.keySet().retainAll(captured);
    }
}
