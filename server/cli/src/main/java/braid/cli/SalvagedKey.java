package braid.cli;

import braid.json.Salvaged;
import java.util.ArrayList;
import java.util.List;

/** One key's lines in a file of salvaged changes, and how the table's changes since the recovery match them. */
final class SalvagedKey {
    /** Its number counts the file's salvaged lines. */
    static final class Line {
        final int number;
        final int valueChecksum;

        /** Whether the table has this very change, with its stamp. */
        boolean kept;

        Line(int number, int valueChecksum) {
            this.number = number;
            this.valueChecksum = valueChecksum;
        }
    }

    final int partition;
    private final List<Line> lines = new ArrayList<>(1);
    private long keptThrough = Long.MAX_VALUE;
    private long lastSalvagedStamp;
    private long lastStamp;
    private int next;
    private int lastMatched = -1;
    private int lastValueChecksum;
    private boolean touched;
    private boolean changed;

    /** Whether it had a change when the earlier put began. That casts no doubt on what the put then saved. */
    private boolean changedBefore;

    SalvagedKey(int partition) {
        this.partition = partition;
    }

    void add(Line line, Salvaged origin) {
        lines.add(line);
        keptThrough = Math.min(keptThrough, origin.keptThrough());
        lastSalvagedStamp = Math.max(lastSalvagedStamp, origin.stamp());
    }

    /** Has the table's changes count only if they are stamped after all its lines. */
    void ignoreOlderChanges() {
        keptThrough = Math.max(keptThrough, lastSalvagedStamp);
    }

    /** Takes the table's next change of this key. An earlier put of the file can have saved only what is after {@code begun}. */
    void onChange(long stamp, int valueChecksum, long begun) {
        if (stamp <= keptThrough) {
            return;
        } else if (stamp <= begun) {
            changedBefore = true;
            return;
        }
        touched = true;
        lastStamp = stamp;
        lastValueChecksum = valueChecksum;
        if (firstUnmatched() != Integer.MAX_VALUE && lines.get(next).valueChecksum == valueChecksum) {
            lastMatched = lines.get(next++).number;
        } else {
            changed = true;
        }
    }

    /** Counts the matches as changes of another writer, if there are any after this line. */
    void distrustMatchesAfter(int line) {
        changed |= lastMatched > line;
    }

    /** Returns the number of the first line that the table lacks, or the greatest integer. */
    int firstUnmatched() {
        while (next < lines.size() && lines.get(next).kept) {
            next++;
        }
        return next < lines.size() ? lines.get(next).number : Integer.MAX_VALUE;
    }

    /** Returns whether it has a change that is not known to come from the file. */
    boolean hasChanged() {
        return changed || changedBefore;
    }

    boolean wasSaved(int line) {
        return (!changed || isSuperseded()) && line <= lastMatched;
    }

    /** Returns whether the table has had all its salvaged values, and then another. */
    boolean isSuperseded() {
        return lastMatched >= 0 && firstUnmatched() == Integer.MAX_VALUE && !endsOnItsLastValue();
    }

    /** Returns whether its last change in the table is stamped before a salvaged one, like one that the survivor had not committed. */
    boolean looksOlder() {
        return touched && hasChanged() && lastStamp <= lastSalvagedStamp;
    }

    /** Returns whether it has a change from after the earlier put began. */
    boolean isTouched() {
        return touched;
    }

    /**
     * Returns whether it looks as a put would leave it that stopped within its lines.
     *
     * @param trimmed whether retention may have removed what such a put saved first
     */
    boolean mayBeHalfSaved(boolean trimmed) {
        boolean whole = firstUnmatched() == Integer.MAX_VALUE && endsOnItsLastValue();
        return touched
                && !whole
                && (lastMatched >= 0 || trimmed)
                && lines.stream().anyMatch(line -> line.valueChecksum == lastValueChecksum);
    }

    private boolean endsOnItsLastValue() {
        return lines.get(lines.size() - 1).valueChecksum == lastValueChecksum;
    }
}
