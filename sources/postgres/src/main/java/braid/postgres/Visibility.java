package braid.postgres;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether a query is sure to see what the capture has passed on. The slot can send a commit long before other
 * sessions see it, such as while it waits for a standby. A query in between would find the older row.
 *
 * <p>Where the transactions are not known one by one, it sets a barrier: all that began before a marker must have
 * ended. That covers those sent to an earlier connection, and those that wrote to a table before it was published.
 */
final class Visibility {
    private static final int MOST_TRACKED = 100_000;

    /** The transactions sent that no snapshot has been found to see. */
    private final Set<Integer> unseen = new HashSet<>();

    private boolean barrierWanted = true;
    private long barrier;

    /** What a snapshot has to see. */
    record Demand(long barrier, Set<Integer> transactions) {
        boolean isMetBy(Snapshot snapshot) {
            return snapshot.xmin() > barrier && transactions.stream().allMatch(snapshot::sees);
        }
    }

    void onSent(int xid) {
        if (unseen.size() == MOST_TRACKED) {
            wantBarrier();
        }
        if (!barrierWanted) {
            unseen.add(xid);
        }
    }

    void wantBarrier() {
        barrierWanted = true;
        unseen.clear();
    }

    /** The marker's transaction must have got its number after the previous marker arrived. */
    void onMarker(long markerXid, Snapshot snapshot) {
        unseen.removeIf(snapshot::sees);
        if (barrierWanted) {
            barrier = markerXid;
            barrierWanted = false;
        }
    }

    Demand demand() {
        return new Demand(barrierWanted ? Long.MAX_VALUE : barrier, Set.copyOf(unseen));
    }
}
