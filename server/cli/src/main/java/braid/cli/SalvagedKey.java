package braid.cli;

import braid.json.Salvaged.Origin;
import braid.model.Stamps;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a table has had of one salvaged key since the two histories parted. It is told of the key's changes in their order. */
final class SalvagedKey {
    /** What a missing line would be saved after, from the least to the most harmful. */
    enum Obstacle {
        NONE,

        /** Nothing yet, but the line may be a named writer's, which sends it again. */
        RESENT,

        /** A change that may be older or newer than the line. */
        DOUBTFUL,

        /** A change that was written after the recovery that lost the line, or after its shard had ended. */
        NEWER,

        /** An erasure that the line's own history did not have. */
        ERASED
    }

    /**
     * Where a line's log lies in the table's history.
     *
     * @param keptThrough the table's changes up to here are older than the lines that it lacks
     * @param newerAbove those above are newer
     */
    record Bounds(int shard, long era, long keptThrough, long newerAbove) {
        /** Takes a change that came from another salvage, and so is older than its stamp in the table. */
        private boolean precede(Origin salvaged) {
            return salvaged.shard() == shard
                    ? salvaged.era() > era
                    : salvaged.shard() > shard && salvaged.place().stamp() > newerAbove;
        }
    }

    /** Of the changes that are no lines of the file, and follow the last that is. */
    private final List<Origin> salvaged = new ArrayList<>();

    private long lastWritten = Stamps.NONE;
    private long lastOther = Stamps.NONE;
    private long erasedThrough = Stamps.NONE;

    private int lastLinePresent = -1;
    private @Nullable Bounds ofLineRead;
    private boolean coversNewerChange;
    private boolean coversLaterLine;

    /**
     * The table has a line of the file.
     *
     * @param isOriginal whether the recovery kept the change itself, and all before it is therefore older
     */
    void onLine(int line, Bounds bounds, boolean isOriginal) {
        coversNewerChange = !isOriginal && (coversNewerChange || hasNewerThan(bounds));
        coversLaterLine = line < lastLinePresent;
        lastLinePresent = Math.max(lastLinePresent, line);
        ofLineRead = bounds;
        salvaged.clear();
        lastWritten = Stamps.NONE;
        lastOther = Stamps.NONE;
    }

    /**
     * The table has a change that is no line of the file. Its stamp is never compared with a line's, which followed other clocks.
     *
     * @param origin where it first was, if it came from another salvage
     */
    void onOtherChange(long stamp, @Nullable Origin origin) {
        lastOther = stamp;
        if (origin == null) {
            lastWritten = stamp;
        } else {
            salvaged.add(origin);
        }
        if (ofLineRead != null && hasNewerThan(ofLineRead)) {
            coversNewerChange = false;
            coversLaterLine = false;
        }
    }

    void onErasure(long through) {
        erasedThrough = through;
    }

    boolean isErasedSince(Bounds bounds) {
        return erasedThrough != Stamps.NONE && erasedThrough >= bounds.keptThrough;
    }

    /** Takes whether retention may have removed changes from after the histories parted. A line that the table has is later than those. */
    Obstacle obstacleTo(int line, Bounds bounds, boolean hasGap, boolean isDelete) {
        // An erasure saves no change, so a reader that has the key still needs its delete, unless it gets something
        // newer.
        if (isErasedSince(bounds) && (!isDelete || hasNewerThan(bounds))) {
            return Obstacle.ERASED;
        } else if (hasNewerThan(bounds)) {
            return Obstacle.NEWER;
        }
        boolean isInDoubt = lastLinePresent < 0 ? hasGap : line < lastLinePresent;
        return isInDoubt || lastOther > bounds.keptThrough ? Obstacle.DOUBTFUL : Obstacle.NONE;
    }

    /** Returns whether a salvaged line was saved after the key's last change from after the recovery. */
    boolean coversNewerChange() {
        return coversNewerChange;
    }

    /** Returns whether the key ends on one line though the table has a later one. */
    boolean coversLaterLine() {
        return coversLaterLine;
    }

    private boolean hasNewerThan(Bounds bounds) {
        return lastOther > bounds.keptThrough
                && (lastWritten > Math.max(bounds.keptThrough, bounds.newerAbove)
                        || salvaged.stream().anyMatch(bounds::precede));
    }
}
