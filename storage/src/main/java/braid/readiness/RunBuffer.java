package braid.readiness;

import braid.model.Piece;
import braid.model.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A shard's recent runs, numbered as they arrive. They arrive in stream order, so sorting by number merges partitions.
 * Each run names the previous one of its partition, which threads all the partitions' logs through one buffer.
 *
 * <p>Runs are rows of numbers, not objects: they live for seconds, and the garbage collector would copy each one.
 * Their changes stay in the pieces in which they came. The rows lie in small blocks: tiny changes make a hundred thousand
 * runs a window, and one array for them, with its spare room and its copy, would take three times as much.
 */
final class RunBuffer {
    /** Below every run's number. */
    static final long NONE = -1;

    /** A row, its place for a piece, and its part of that piece's index. It decides where windows end, so it must not change. */
    static final int RUN_BYTES = 64;

    private static final int STAMP = 0;
    private static final int PARTITION = 1;
    private static final int FIRST_SEQUENCE = 2;
    private static final int COUNT = 3;
    private static final int PLACE_IN_PIECE = 4;
    private static final int PREVIOUS = 5;
    private static final int PREVIOUS_STAMP = 6;
    private static final int ROW = 7;

    private static final int BLOCK_BITS = 7;
    private static final int BLOCK_RUNS = 1 << BLOCK_BITS;

    private static final class Block {
        final long[] rows = new long[BLOCK_RUNS * ROW];
        final Piece[] pieces = new Piece[BLOCK_RUNS];
    }

    private final List<Block> blocks = new ArrayList<>();
    /** The number of the first block's first run, of the first that is kept, and of the next to come. */
    private long base;

    private long first;
    private long end;

    /** Adds the run that comes next in a partition's log, and returns its number. Its piece must be set soon. */
    long add(PartitionLog log, long stamp, int count, int placeInPiece) {
        if (index(end) == 0) {
            blocks.add(new Block());
        }
        long[] rows = blockOf(end).rows;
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
        blockOf(firstRun).pieces[index(firstRun)] = piece;
    }

    Piece pieceOf(long run) {
        long firstRun = firstInPieceOf(run);
        return blockOf(firstRun).pieces[index(firstRun)];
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
        blocks.subList(0, (int) ((run - base) >> BLOCK_BITS)).clear();
        first = run;
        base = run - index(run);
        if (!blocks.isEmpty()) {
            Arrays.fill(blocks.get(0).pieces, 0, index(run), null);
        }
    }

    private long field(long run, int field) {
        return blockOf(run).rows[index(run) * ROW + field];
    }

    private Block blockOf(long run) {
        return blocks.get((int) ((run - base) >> BLOCK_BITS));
    }

    private static int index(long run) {
        return (int) run & (BLOCK_RUNS - 1);
    }
}
