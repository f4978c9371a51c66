package braid.readiness;

import braid.model.Piece;
import braid.model.RunIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Collects the answer to one read: whole stamps, up to a stamp or until it has, or has expanded, enough bytes. */
public final class RunCollector {
    /** Bounds the time of a read that wants little of large pieces. */
    private static final int MOST_EXPANDED_BYTES = 8 << 20;

    private final List<Piece> pieces = new ArrayList<>();
    private final long maxBytes;
    private long through;
    private long bytes;
    private long expandedBytes;
    private long lastStamp;

    public RunCollector(long through, long maxBytes) {
        this.through = through;
        this.maxBytes = maxBytes;
    }

    /** Returns whether a piece with this stamp is wanted, given that they come in stream order. If not, no later one is. */
    public boolean wants(long stamp) {
        if (isFull() && stamp > lastStamp) {
            endAt(stamp - 1);
        }
        return stamp <= through;
    }

    /** Takes the next piece if it {@link #wants} it. */
    public boolean add(Piece piece) {
        if (!wants(piece.stamp())) {
            return false;
        }
        pieces.add(piece);
        bytes += piece.rawBytes();
        lastStamp = piece.stamp();
        return true;
    }

    /** Takes some runs of the next piece, at least one, if it {@link #wants} it. */
    public boolean add(Piece piece, Predicate<RunIndex> wanted) {
        if (!wants(piece.stamp())) {
            return false;
        }
        Piece part = piece.select(wanted);
        add(part);
        expandedBytes += part.changes() < piece.changes() ? piece.rawBytes() : 0;
        return true;
    }

    /** Says that nothing after this stamp will be offered, whether or not there is more. */
    public void endAt(long stamp) {
        through = Math.min(through, stamp);
    }

    public boolean isFull() {
        return (bytes >= maxBytes || expandedBytes >= MOST_EXPANDED_BYTES) && !pieces.isEmpty();
    }

    public List<Piece> pieces() {
        return pieces;
    }

    /** Returns the stamp up to which nothing is left out. */
    public long through() {
        return through;
    }
}
