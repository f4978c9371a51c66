package braid.readiness;

import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A shard's recent runs, numbered as they arrive. They arrive in stream order, so sorting by number merges partitions.
 * Each run names the previous one of its partition, which threads all the partitions' logs through one buffer.
 *
 * <p>Runs are rows of numbers, not objects: they live for seconds, and the garbage collector would copy each one. A row
 * has only what its piece's index lacks. The rows lie in small blocks: tiny changes make a hundred thousand
 * runs a window, and one array for them, with its spare room and its copy, would take three times as much.
 */
final class RunBuffer {
    /** Below every run's number. */
    static final long NONE = -1;

    /** What a run counts as, with its part of its piece's index. It decides where windows end, so it must not change. */
    static final int RUN_BYTES = 64;

    /** How many runs back the previous one is, and in the lower half the count of changes. */
    private static final int DISTANCE_AND_COUNT = 0;

    private static final int PREVIOUS_STAMP = 1;
    private static final int ROW = 2;
    private static final int BLOCK_BITS = 7;
    private static final int BLOCK_RUNS = 1 << BLOCK_BITS;

    /** A piece, with the numbers of its first run and of the one after its last. */
    record Held(Piece piece, long first, long end) {}

    private final List<long[]> blocks = new ArrayList<>();
    private List<Held> pieces = new ArrayList<>();

    /** The number of the first block's first run, of the first that is kept, and of the next to come. */
    private long base;

    private long first;
    private long end;

    /** Adds the run that comes next in a partition's log, and returns its number. Its piece must be added soon. */
    long add(PartitionLog log, int count) {
        if (rowOf(end) == 0) {
            blocks.add(new long[BLOCK_RUNS * ROW]);
        }
        long[] rows = blockOf(end);
        long distance = Math.min(end - log.newestRun, Integer.MAX_VALUE); // One from further back is dropped too.
        rows[rowOf(end) + DISTANCE_AND_COUNT] = distance << Integer.SIZE | count;
        rows[rowOf(end) + PREVIOUS_STAMP] = log.lastStamp;
        return end++;
    }

    /** Adds the piece of all runs from one on. */
    void addPiece(long firstRun, Piece piece) {
        if (firstRun < end) {
            pieces.add(new Held(piece, firstRun, end));
        }
    }

    /** Returns the pieces, in stream order, from the one that has a kept run on. */
    List<Held> piecesFrom(long run) {
        int low = pieces.size();
        int high = low;
        for (int step = 1; low > 0 && pieces.get(low - 1).end > run; step *= 2) { // Most readers are near the end.
            high = low - 1;
            low = Math.max(0, low - step);
        }
        return pieces.subList(placeOf(run, pieces, low, high), pieces.size());
    }

    /** Returns the first place within some bounds whose piece ends after a run, or the upper bound. */
    static int placeOf(long run, List<Held> pieces, int from, int to) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (pieces.get(middle).end > run) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the number of the same partition's run before this one, or of some dropped run if that one is. */
    long previous(long run) {
        return run - (field(run, DISTANCE_AND_COUNT) >>> Integer.SIZE);
    }

    /** Returns how many changes a partition has in the runs from a kept one on. */
    long changesFrom(long firstRun, PartitionLog log) {
        long changes = 0;
        for (long run = log.newestRun; run >= firstRun; run = previous(run)) {
            changes += (int) field(run, DISTANCE_AND_COUNT);
        }
        return changes;
    }

    /** Marks the runs from a kept one on, counted from there, that are not their partition's last. */
    BitSet supersededFrom(long firstRun) {
        BitSet superseded = new BitSet((int) (end - firstRun));
        for (long run = firstRun; run < end; run++) {
            long previous = previous(run);
            if (previous >= firstRun) {
                superseded.set((int) (previous - firstRun));
            }
        }
        return superseded;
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
        int place = firstPieceFrom(position);
        if (position.completeStamp() == position.stamp()) {
            return place == pieces.size() ? end : pieces.get(place).first;
        }
        for (Held held : pieces.subList(Math.max(0, place - 1), pieces.size())) {
            long run = held.first;
            for (RunIndex index = held.piece.runIndex(); index.next(); run++) {
                if (index.endsAfter(position)) {
                    return run;
                }
            }
        }
        return end;
    }

    /** Drops the runs before the first of a piece, or all. */
    void dropBefore(long run) {
        pieces = new ArrayList<>(piecesFrom(run));
        blocks.subList(0, (int) ((run - base) >> BLOCK_BITS)).clear();
        first = run;
        base = run & -BLOCK_RUNS;
    }

    /** Returns the place of the first piece that begins at a position's stamp and partition, or later. */
    private int firstPieceFrom(Position position) {
        int low = pieces.size();
        int high = low;
        for (int step = 1; low > 0 && beginsFrom(position, low - 1); step *= 2) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (beginsFrom(position, middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private boolean beginsFrom(Position position, int place) {
        Piece piece = pieces.get(place).piece;
        return position.isBefore(piece.stamp(), piece.partition(), Long.MAX_VALUE);
    }

    private long field(long run, int field) {
        return blockOf(run)[rowOf(run) + field];
    }

    private long[] blockOf(long run) {
        return blocks.get((int) ((run - base) >> BLOCK_BITS));
    }

    private static int rowOf(long run) {
        return ((int) run & (BLOCK_RUNS - 1)) * ROW;
    }
}
