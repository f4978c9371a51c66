package braid.postgres;

import static java.util.Objects.requireNonNull;

import braid.postgres.Checkpoint.Numbering;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Numbers one session's changes and hands them to the sink.
 *
 * <p>Two senders need not give the same rows of a transaction: whether a row is sent that was written before its table was
 * published depends on what a sender has cached. So such rows are left to the table's copy, and the others are numbered by
 * their records in the log. Each row takes more than two bytes there, which leaves room for a delete and a put.
 */
final class Output {
    /** The cluster version from which no process that counts messages can take over. */
    private static final int BY_RECORD_SINCE = 9;

    /** The index of a transaction's commit record. Those of its rows are below it. */
    private static final long COMMIT_INDEX = 1L << 48;

    private final ChangeSink sink;
    private final Handed handed;
    private final long generation;
    private Numbering numbering;
    private PgOutput.@Nullable Begin transaction;
    private long index;
    private boolean passedAny;

    Output(ChangeSink sink, Handed handed, Checkpoint start) {
        this.sink = sink;
        this.handed = handed;
        this.generation = start.generation();
        this.numbering = start.numbering();
    }

    Numbering numbering() {
        return numbering;
    }

    void begin(PgOutput.Begin begin) {
        transaction = begin;
        index = 0;
        passedAny = false;
    }

    /** Sets the next places aside for the definitions of some tables. Must be called at a marker. */
    Checkpoint.Owed owe(List<Table> tables, Set<Long> unheard) {
        PgOutput.Begin marker = requireNonNull(transaction);
        return new Checkpoint.Owed(
                List.copyOf(tables),
                marker.commitLsn(),
                marker.commitMicros(),
                marker.xid(),
                index,
                Set.copyOf(unheard));
    }

    /** Makes the next places those that this session or an earlier one has set aside. */
    void goOnAt(Checkpoint.Owed owed) {
        begin(new PgOutput.Begin(owed.commitLsn(), owed.commitMicros(), owed.xid()));
        index = owed.index();
    }

    /** Leaves the places below an index unused. */
    void skipTo(long higher) {
        index = higher;
    }

    /** Makes the next places those of a record's rows. */
    void onRecord(long lsn) {
        if (numbering.byRecord()) {
            index = Math.max(index, COMMIT_INDEX - (requireNonNull(transaction).commitLsn() - lsn));
        }
    }

    ChangeJson.Place nextPlace() {
        PgOutput.Begin begin = requireNonNull(transaction);
        long time = numbering.byRecord() ? begin.commitMicros() : 0;
        return new ChangeJson.Place(new Position(generation, begin.commitLsn(), index++, time), begin);
    }

    /** Returns whether a record is from before its table was known to be published. */
    boolean isLeftToCopy(PgOutput.Relation relation, long lsn) {
        return !numbering.heardFrom().isEmpty() && lsn < numbering.heardFrom().getOrDefault(relation.oid(), 0L);
    }

    /** Must be called at the marker at which the tables' copies begin. */
    void onPublished(Collection<Table> tables) {
        Map<Long, Long> more = new HashMap<>(numbering.heardFrom());
        tables.forEach(
                table -> more.put(table.oid(), requireNonNull(transaction).commitLsn()));
        numbering = new Numbering(numbering.byRecord(), Map.copyOf(more));
    }

    /** Every transaction that wrote before a table's copy began has come. */
    void onEarlierTransactionsEnded() {
        numbering = new Numbering(numbering.byRecord(), Map.of());
    }

    /**
     * Begins to number by record if the cluster allows it, and returns whether it did. Must be called at the end of this session's
     * own marker, since no earlier session has numbered anything after that.
     */
    boolean upgrade() {
        boolean now = !numbering.byRecord() && sink.clusterVersion() >= BY_RECORD_SINCE;
        if (now) {
            numbering = new Numbering(true, numbering.heardFrom());
        }
        return now;
    }

    void onExcluded(Table table) {
        sink.onExcluded(table);
    }

    boolean isReadyToSweep(Table table, Position olderThan) {
        return sink.isReadyToSweep(table, olderThan);
    }

    void hand(CapturedChange change) throws InterruptedException {
        passedAny = true;
        if (handed.isNew(change.position())) {
            sink.accept(change);
            handed.add(change.position());
        }
    }

    /** Returns whether the transaction has given a change so far, so that every sender will send it. */
    boolean hasPassedAny() {
        return passedAny;
    }
}
