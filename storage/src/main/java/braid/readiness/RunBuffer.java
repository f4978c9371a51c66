package braid.readiness;

import braid.model.Piece;
import braid.model.Position;
import java.util.Arrays;

/**
 * A shard's recent runs, numbered as they arrive. They arrive in stream order, so sorting by number merges partitions.
 * Each run names the previous one of its partition, which threads all the partitions' logs through one buffer.
 *
 * <p>Runs are rows of numbers, not objects: they live for seconds, and the garbage collector would copy each one.
 * Their changes stay in the pieces in which they came.
 */
final class RunBuffer {
    /** Below every run's number. */
    static final long NONE = -1;

    private static final int STAMP = 0;
    private static final int PARTITION = 1;
    private static final int FIRST_SEQUENCE = 2;
    private static final int COUNT = 3;
    private static final int PLACE_IN_PIECE = 4;
    private static final int PREVIOUS = 5;
    private static final int PREVIOUS_STAMP = 6;
    private static final int ROW = 7;

    private long[] rows = new long[0];
    private Piece[] pieces = new Piece[0];
    /** The number of the run in row 0, of the first that is kept, and of the next to come. */
    private long base;

    private long first;
    private long end;

    /** Adds the run that comes next in a partition's log, and returns its number. Its piece must be set soon. */
    long add(PartitionLog log, long stamp, int count, int placeInPiece) {
        if (index(end) == pieces.length) {
            reallocate();
        }
        int row = index(end) * ROW;
        rows[row + STAMP] = stamp;
        rows[row + PARTITION] = log.partition;
        rows[row + FIRST_SEQUENCE] = log.lastSequence + 1;
        rows[row + COUNT] = count;
        rows[row + PLACE_IN_PIECE] = placeInPiece;
        rows[row + PREVIOUS] = log.newestRun;
        rows[row + PREVIOUS_STAMP] = log.lastStamp;
        return end++;
    }

    /** Says which piece begins with a run. */
    void setPiece(long firstRun, Piece piece) {
        pieces[index(firstRun)] = piece;
    }

    Piece pieceOf(long run) {
        return pieces[index(firstInPieceOf(run))];
    }

    long firstInPieceOf(long run) {
        return run - field(run, PLACE_IN_PIECE);
    }

    /** Returns the number of the first run of the next piece, or {@link #end()}. */
    long afterPieceOf(long run) {
        long next = run + 1;
        while (next < end && field(next, PLACE_IN_PIECE) > 0) {
            next++;
        }
        return next;
    }

    /** Returns the number of the same partition's run before this one, which may have been dropped. */
    long previous(long run) {
        return field(run, PREVIOUS);
    }

    /** Returns how many changes a partition has in the runs from a kept one on. */
    long changesFrom(long firstRun, PartitionLog log) {
        long changes = 0;
        for (long run = log.newestRun; run >= firstRun; run = previous(run)) {
            changes += field(run, COUNT);
        }
        return changes;
    }

    /** Returns the stamp of a partition's last run that is not in the buffer, or 0. */
    long lastDroppedStamp(PartitionLog log) {
        long stamp = log.lastStamp;
        for (long run = log.newestRun; run >= first; run = previous(run)) {
            stamp = field(run, PREVIOUS_STAMP);
        }
        return stamp;
    }

    /** Returns the number that the next run will get. */
    long end() {
        return end;
    }

    /** Returns the number of the first run that ends after a position, or {@link #end()}. */
    long firstAfter(Position position) {
        long low = first;
        long high = end;
        while (low < high) {
            long run = (low + high) >>> 1;
            long lastSequence = field(run, FIRST_SEQUENCE) + field(run, COUNT) - 1;
            if (position.isBefore(field(run, STAMP), field(run, PARTITION), lastSequence)) {
                high = run;
            } else {
                low = run + 1;
            }
        }
        return low;
    }

    void dropBefore(long run) {
        Arrays.fill(pieces, index(first), index(run), null);
        first = run;
        if (first - base >= end - first) {
            reallocate();
        }
    }

    /** Moves the kept runs to the front of new pieces, with room for as many again. */
    private void reallocate() {
        int from = index(first);
        int to = from + 2 * (int) (end - first) + 8;
        rows = Arrays.copyOfRange(rows, from * ROW, to * ROW);
        pieces = Arrays.copyOfRange(pieces, from, to);
        base = first;
    }

    private long field(long run, int field) {
        return rows[index(run) * ROW + field];
    }

    private int index(long run) {
        return (int) (run - base);
    }
}
