package braid.postgres;

import java.util.Comparator;
import java.util.HexFormat;

/**
 * A change's place among those of its source. Positions rise, with gaps.
 *
 * @param generation rises with each repair, after which the log's numbers may begin lower
 * @param lsn where the commit of the change's transaction is in the log
 * @param index the change's place in that transaction
 * @param commitMicros the time of that commit, which tells it from one that a restored database has put in its place; or 0
 */
public record Position(long generation, long lsn, long index, long commitMicros) implements Comparable<Position> {
    public static final Position BEFORE_ALL = new Position(0, 0, 0);

    private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::generation)
            .thenComparingLong(Position::lsn)
            .thenComparingLong(Position::index);

    public Position(long generation, long lsn, long index) {
        this(generation, lsn, index, 0);
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }

    /** Returns text of a fixed length, which sorts as the positions do. */
    @Override
    public String toString() {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(generation) + "-" + hex.toHexDigits(lsn) + "-" + hex.toHexDigits(index, 12);
    }
}
