package braid.history;

import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.RunIndex;
import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * The runs of one table's pieces, by partition and then by stamp. At a short tick nearly every change is a run of its own, so
 * there is no object for each.
 */
final class RunsByPartition {
    private static final int PIECE = 0;
    private static final int OFFSET = 1;
    private static final int LENGTH = 2;
    private static final int COUNT = 3;
    private static final int FIELDS = 4;

    private final List<Piece> pieces;
    private final Bytes[] bodies;
    private final long firstOfTable;

    /** For each run, its partition within the table and then its place in stream order. */
    private final long[] order;

    // By that place.
    private final int[] fields;
    private final long[] lastSequences;

    private int size;

    /** Takes pieces of the log, in stream order. */
    RunsByPartition(List<Piece> pieces) {
        this.pieces = pieces;
        bodies = new Bytes[pieces.size()];
        firstOfTable = PartitionIds.of(PartitionIds.table(pieces.get(0).partition()), 0);
        int most = pieces.stream().mapToInt(Piece::changes).sum();
        order = new long[most];
        fields = new int[FIELDS * most];
        lastSequences = new long[most];
        for (int piece = 0; piece < bodies.length; piece++) {
            add(piece);
        }
        Arrays.sort(order, 0, size);
    }

    int size() {
        return size;
    }

    long partition(int run) {
        return firstOfTable + (order[run] >>> Integer.SIZE);
    }

    long stamp(int run) {
        return pieces.get(field(run, PIECE)).stamp();
    }

    int count(int run) {
        return field(run, COUNT);
    }

    int length(int run) {
        return field(run, LENGTH);
    }

    long lastSequence(int run) {
        return lastSequences[(int) order[run]];
    }

    Bytes changes(int run) {
        return bodies[field(run, PIECE)].slice(field(run, OFFSET), length(run));
    }

    private int field(int run, int field) {
        return fields[FIELDS * (int) order[run] + field];
    }

    private void add(int place) {
        Piece piece = pieces.get(place);
        bodies[place] = piece.open(new byte[piece.isCompressed() ? piece.rawBytes() : 0], 0)
                .readRaw(piece.rawBytes());
        int offset = 0;
        for (RunIndex run = piece.runIndex(); run.next(); size++) {
            order[size] = ((run.partition() - firstOfTable) << Integer.SIZE) | size;
            fields[FIELDS * size + PIECE] = place;
            fields[FIELDS * size + OFFSET] = offset;
            fields[FIELDS * size + LENGTH] = run.length();
            fields[FIELDS * size + COUNT] = run.count();
            lastSequences[size] = run.lastSequence();
            offset += run.length();
        }
    }
}
