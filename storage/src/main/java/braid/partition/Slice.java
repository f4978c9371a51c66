package braid.partition;

import braid.model.Piece;
import java.util.List;

/**
 * The answer to a read.
 *
 * @param pieces in stream order: every run that ends after the reader's position, up to {@code through}
 * @param through a stamp of which nothing is left out
 */
public record Slice(List<Piece> pieces, long through) {
    /** Returns the pieces of the last stamp that has any. */
    public List<Piece> lastEntry() {
        int from = pieces.size();
        while (from > 0
                && pieces.get(from - 1).stamp() == pieces.get(pieces.size() - 1).stamp()) {
            from--;
        }
        return pieces.subList(from, pieces.size());
    }

    /** Returns the part up to a stamp. */
    public Slice upTo(long stamp) {
        return stamp >= through
                ? this
                : new Slice(
                        pieces.stream().filter(piece -> piece.stamp() <= stamp).toList(), stamp);
    }
}
