package braid.history;

import static braid.model.Invariants.check;

import braid.host.Background;
import braid.model.Piece;
import braid.model.RunIndex;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The runs of a window's pieces, threaded into one log for each partition. They are rows of numbers, since every replica does this
 * for every run, and objects were a sixth of a busy node's garbage.
 */
final class RunsByPartition {
    static final int NONE = -1;

    /** A run has five numbers in its piece's index. */
    private static final int LEAST_INDEX_BYTES = 5;

    private static final int PIECE = 0;
    private static final int OFFSET = 1;
    private static final int LENGTH = 2;
    private static final int COUNT = 3;
    private static final int NEXT = 4;
    private static final int ROW = 5;

    /** One partition's runs. */
    static final class Log {
        final long partition;

        long lastSequence;
        long changes;
        long bytes;
        final int firstRow;
        private int lastRow;

        private Log(long partition, int firstRow) {
            this.partition = partition;
            this.firstRow = firstRow;
        }
    }

    private final Long2ObjectHashMap<Log> logs = new Long2ObjectHashMap<>(1024, 0.65f, false);
    private final byte[][] bodies;
    private final long[] stamps;
    private final int[] rows;
    private int end;

    /** Takes pieces of the log, in stream order, and expands those that are compressed. */
    RunsByPartition(List<Piece> pieces) {
        bodies = new byte[pieces.size()][];
        stamps = new long[pieces.size()];
        int mostRuns = 0;
        for (Piece piece : pieces) {
            mostRuns += Math.min(piece.changes(), piece.index().length() / LEAST_INDEX_BYTES);
        }
        rows = new int[ROW * mostRuns];
        for (int i = 0; i < bodies.length; i++) {
            Background.giveWay();
            add(i, pieces.get(i));
        }
    }

    /** Returns the logs by rising partition. */
    List<Log> logs() {
        List<Log> all = new ArrayList<>(logs.values());
        all.sort(Comparator.comparingLong(log -> log.partition));
        return all;
    }

    /** Returns the row of the same partition's next run, or {@link #NONE}. */
    int next(int row) {
        return rows[row + NEXT];
    }

    long stamp(int row) {
        return stamps[rows[row + PIECE]];
    }

    int count(int row) {
        return rows[row + COUNT];
    }

    Bytes changes(int row) {
        return new Bytes(bodies[rows[row + PIECE]], rows[row + OFFSET], rows[row + LENGTH]);
    }

    private void add(int place, Piece piece) {
        ByteReader body = piece.open();
        bodies[place] = body.array();
        stamps[place] = piece.stamp();
        for (RunIndex run = piece.runIndex(); run.next(); end += ROW) {
            check(run.stamp() == piece.stamp(), "A piece of the log has several stamps");
            rows[end + PIECE] = place;
            rows[end + OFFSET] = body.position();
            rows[end + LENGTH] = run.length();
            rows[end + COUNT] = run.count();
            rows[end + NEXT] = NONE;
            body.skip(run.length());
            Log log = logs.get(run.partition());
            if (log == null) {
                log = new Log(run.partition(), end);
                logs.put(run.partition(), log);
            } else {
                rows[log.lastRow + NEXT] = end;
            }
            log.lastRow = end;

            log.lastSequence = run.lastSequence();
            log.changes += run.count();
            log.bytes += run.length();
        }
    }
}
