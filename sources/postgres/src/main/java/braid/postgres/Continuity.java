package braid.postgres;

import static braid.postgres.SourceException.historyLost;

/**
 * Proves that the database still has the last transaction of which the sink may hold a change. That can be long after the
 * checkpoint. If a restore had undone it, its changes would stay, and the sink would drop the new ones below it as repeats.
 */
final class Continuity {
    private final Position highest;
    private boolean proved;

    Continuity(Checkpoint start, Position highest) {
        if (highest.generation() > start.generation()) {
            throw historyLost("Another program has written under the source's name.");
        }
        this.highest = highest;
        proved = highest.generation() < start.generation() || highest.lsn() < start.lsn();
    }

    /** Until then no checkpoint may be saved, since that would vouch for the changes before it. */
    boolean isProved() {
        return proved;
    }

    void onBegin(PgOutput.Begin begin) {
        if (!proved && begin.commitLsn() >= highest.lsn()) {
            boolean sameTime = highest.commitMicros() == 0 || highest.commitMicros() == begin.commitMicros();
            if (begin.commitLsn() != highest.lsn() || !sameTime) {
                throw SlotStream.restored();
            }
            proved = true;
        }
    }

    /** A session writes its markers after all that was sent to earlier ones. */
    void onOwnMarker() {
        if (!proved) {
            throw SlotStream.restored();
        }
    }
}
