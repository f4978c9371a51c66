package braid.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a query is sure to see what the capture has passed on. The slot can send a commit long before other
 * sessions see it, such as while it waits for a standby. A query in between would find the older row.
 *
 * <p>Where the transactions are not known one by one, it sets a barrier: all that began before a marker must have
 * ended. That covers those sent to an earlier connection, and those that wrote to a table before its copy began. A sent
 * transaction is forgotten only once a snapshot has seen it, or the barrier has risen to it.
 */
final class Visibility {
    static final int MOST_TRACKED = 100_000;

    /** Stands for one that is not known yet, and that no snapshot passes. */
    private static final long NO_BARRIER = Long.MAX_VALUE;

    /** A transaction keeps the lock of each table that it wrote until other sessions see its commit. */
    private static final String WRITERS = """
            WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
            SELECT held.relation, own.transactionid::text::int8 FROM locks held JOIN locks own USING (virtualtransaction)
            WHERE held.relation = ANY (?::oid[]) AND held.mode = 'RowExclusiveLock'
                AND held.database = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND own.locktype = 'transactionid' AND own.mode = 'ExclusiveLock'""";

    /** The transactions sent that no snapshot has been found to see. */
    private final Set<Integer> unseen = new HashSet<>();

    private boolean barrierWanted = true;
    private long barrier;

    /** Whether there were too many, so that only the highest of them is known until the next marker. */
    private boolean overflowed;

    private int highestForgotten;

    /** What a snapshot has to see. */
    record Demand(long barrier, Set<Integer> transactions) {
        boolean isMetBy(Snapshot snapshot) {
            return snapshot.xmin() > barrier && seesTransactions(snapshot);
        }

        /** The same for a later query of one table, which need not wait for the writers of others. */
        boolean isMetFor(Table table, Snapshot snapshot, Database database) throws SQLException {
            if (isMetBy(snapshot)) {
                return true;
            }
            return barrier != NO_BARRIER
                    && seesTransactions(snapshot)
                    && writersOf(List.of(table.oid()), database).getOrDefault(table.oid(), List.of()).stream()
                            .allMatch(xid -> xid - (int) barrier > 0);
        }

        private boolean seesTransactions(Snapshot snapshot) {
            return transactions.stream().allMatch(snapshot::sees);
        }
    }

    /** Returns the open transactions that may have written to some tables, by the table's OID. */
    static Map<Long, List<Integer>> writersOf(List<Long> oids, Database database) throws SQLException {
        Map<Long, List<Integer>> writers = new HashMap<>();
        database.rows(WRITERS, row -> Map.entry(row.getLong(1), (int) row.getLong(2)), Database.arrayOf(oids))
                .forEach(lock -> writers.computeIfAbsent(lock.getKey(), oid -> new ArrayList<>())
                        .add(lock.getValue()));
        return writers;
    }

    void onSent(int xid) {
        unseen.add(xid);
        if (unseen.size() > MOST_TRACKED) {
            highestForgotten = unseen.stream().reduce(overflowed ? highestForgotten : xid, Visibility::later);
            overflowed = true;
            unseen.clear();
        }
    }

    /** Must be called at a marker, after {@link #onMarker}. The next marker gets its number later, and is the barrier. */
    void wantBarrier() {
        barrierWanted = true;
    }

    void onMarker(long markerXid, Snapshot snapshot) {
        unseen.removeIf(snapshot::sees);
        if (barrierWanted) {
            barrier = Math.max(barrier, markerXid);
        }
        if (overflowed) {
            barrier = Math.max(barrier, markerXid + (highestForgotten - (int) markerXid));
        }
        barrierWanted = false;
        overflowed = false;
    }

    /** Returns whether a demand could be met before the next marker. */
    boolean hasBarrier() {
        return !barrierWanted && !overflowed;
    }

    boolean hasBarrierPassed(Snapshot snapshot) {
        return hasBarrier() && snapshot.xmin() > barrier;
    }

    Demand demand() {
        return new Demand(hasBarrier() ? barrier : NO_BARRIER, Set.copyOf(unseen));
    }

    /** The numbers wrap around. */
    private static int later(int xid, int other) {
        return xid - other > 0 ? xid : other;
    }
}
