package braid.model;

import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Steps through the changes of one page after another, with no allocation for each change. */
public final class PageReader {
    private final ChangeFormat change = new ChangeFormat();
    private byte[] buffer = Bytes.EMPTY.array();
    private int expanded;
    private Iterator<Piece> pieces = Collections.emptyIterator();
    private @Nullable RunIndex runs;
    private ByteReader in = Bytes.EMPTY.reader();
    private Position after = Position.START;
    private long stamp;
    private long partition;
    private long sequence;
    private int leftInRun;

    /** Starts on a page's changes after a position. The bytes of the page before are overwritten. */
    public void open(Page page, Position position) {
        long rawBytes = 0;
        long room = 0;
        for (Piece piece : page.pieces()) {
            rawBytes += Integer.toUnsignedLong(piece.rawBytes());
            room += Integer.toUnsignedLong(piece.expandedBytes());
        }
        if (rawBytes > Limits.FRAME_BYTES) {
            throw new MalformedException("A page claims " + rawBytes + " bytes");
        }
        if (buffer.length < room) {
            buffer = new byte[(int) (room > Limits.OUTSIZE_BYTES ? room : room + room / 2)];
        }
        expanded = 0;
        pieces = page.pieces().iterator();
        runs = null;
        after = position;
        leftInRun = 0;
    }

    /** Moves to the next change, or returns false at the end of the page. */
    public boolean next() {
        while (leftInRun > 0 || nextRun()) {
            leftInRun--;
            sequence++;
            change.read(in);
            if (after.isBefore(stamp, partition, sequence)) {
                return true;
            }
        }
        return false;
    }

    public ChangeFormat change() {
        return change;
    }

    public long stamp() {
        return stamp;
    }

    /** Returns the partition's id; see {@link PartitionIds}. */
    public long partition() {
        return partition;
    }

    public long sequence() {
        return sequence;
    }

    public Position position() {
        return new Position(stamp, partition, sequence);
    }

    private boolean nextRun() {
        RunIndex run = runs;
        while (run == null || !run.next()) {
            if (!pieces.hasNext()) {
                return false;
            }
            run = open(pieces.next());
        }
        stamp = run.stamp();
        partition = run.partition();
        sequence = run.firstSequence() - 1;
        leftInRun = run.count();
        return true;
    }

    private RunIndex open(Piece piece) {
        in = piece.open(buffer, expanded);
        expanded += piece.expandedBytes();
        RunIndex index = piece.runIndex();
        runs = index;
        return index;
    }
}
