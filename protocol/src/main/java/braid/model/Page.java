package braid.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a stream after {@code from}, up to and including {@code to}: encoded and compressed once, whatever the
 * number of subscribers. It may start before a subscriber's position; {@link PageReader} skips that part.
 *
 * @param handOff set on a page that holds nothing else
 * @param lineage for the cursors of this page, which therefore ends where a leader epoch does
 * @param pieces in stream order
 */
public record Page(Position from, Position to, @Nullable HandOff handOff, Lineage lineage, List<Piece> pieces) {

    private static final int OVERHEAD_BYTES = 128;

    /** Makes a page that only confirms a position. */
    public static Page at(Position position, Lineage lineage) {
        return new Page(position, position, null, lineage, List.of());
    }

    /** Makes a page of pieces in stream order. Those that are compressed stay as they are, and the others are packed. */
    public static Page of(Position from, Position to, Lineage lineage, List<Piece> pieces) {
        List<Piece> packed = new ArrayList<>();
        int loose = 0;
        for (int i = 0; i <= pieces.size(); i++) {
            if (i == pieces.size() || pieces.get(i).isCompressed()) {
                if (loose < i) {
                    packed.add(Piece.pack(pieces.subList(loose, i)));
                }
                packed.addAll(pieces.subList(i, Math.min(i + 1, pieces.size())));
                loose = i + 1;
            }
        }
        return new Page(from, to, null, lineage, packed);
    }

    public static Page of(HandOff handOff, Lineage lineage) {
        long stamp = handOff.stamp();
        return new Page(Position.endOf(stamp), Position.passed(stamp), handOff, lineage, List.of());
    }

    /** Returns the lineage at the page's end for a reader. One that stays within its stamp keeps its own epoch. */
    public Lineage lineageFor(Position position, Lineage own) {
        boolean keepsEpoch = own.hasEpoch() && to.stamp() <= position.stamp();
        return (keepsEpoch ? lineage.withEpoch(own.leaderEpoch()) : lineage).at(to);
    }

    public Page with(Lineage other) {
        return new Page(from, to, handOff, other, pieces);
    }

    /** Returns what the page costs in credit and in buffers. */
    public int weight() {
        return sum(Piece::storedBytes) + OVERHEAD_BYTES;
    }

    public int changes() {
        return sum(Piece::changes);
    }

    /** Returns the size of the changes when expanded. */
    public int rawBytes() {
        return sum(Piece::rawBytes);
    }

    /** Returns the stamp of the oldest change, or {@link Stamps#NONE}. */
    public long firstStamp() {
        return pieces.isEmpty() ? Stamps.NONE : pieces.get(0).stamp();
    }

    private int sum(ToIntFunction<Piece> figure) {
        int sum = 0;
        for (int i = 0; i < pieces.size(); i++) {
            sum += figure.applyAsInt(pieces.get(i));
        }
        return sum;
    }
}
