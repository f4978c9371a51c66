package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Fields;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything in a stream after {@code from}, up to and including {@code to}: encoded and compressed once, whatever the
 * number of subscribers. It may start before a subscriber's position; {@link PageReader} skips that part.
 */
public final class Page {
    /** What an empty page weighs. */
    static final int OVERHEAD_BYTES = 128;

    /** Bits of the byte that says which of its rare parts a page has on the wire. */
    private static final int HAS_HAND_OFF = 1;

    private static final int HAS_DATES = 2;

    public static final Fields<Page> FIELDS = new Fields<>() {
        @Override
        public void write(ByteWriter out, Page page) {
            List<Bytes> parts = page.encoded();
            for (int i = 0; i < parts.size(); i++) {
                out.writeShared(parts.get(i));
            }
        }

        /** Keeps the bytes, for a relay to pass on. */
        @Override
        public Page read(ByteReader in) {
            int start = in.position();
            Position from = Position.readFrom(in);
            Position to = Position.readFrom(in);
            int parts = in.readByte();
            Page page = new Page(
                    from,
                    to,
                    (parts & HAS_HAND_OFF) == 0 ? null : Records.read(in, HandOff.class),
                    (parts & HAS_DATES) == 0 ? ChangeDates.NONE : Records.read(in, ChangeDates.class),
                    new Lineage(in.readInt(), in.readInt(), in.readSigned()),
                    Records.readList(in, Piece.class));
            page.encoded = List.of(new Bytes(in.array(), start, in.position() - start));
            return page;
        }
    };

    private final Position from;
    private final Position to;
    private final @Nullable HandOff handOff;
    private final ChangeDates dates;
    private final Lineage lineage;
    private final List<Piece> pieces;
    private final int weight;
    private final int changes;

    /** The bytes on the wire, which share the pieces' arrays. Threads that send at the same time may each make them. */
    private volatile @Nullable List<Bytes> encoded;

    /**
     * Makes a page.
     *
     * @param handOff set on a page that holds nothing else
     * @param lineage for the cursors of this page, which therefore ends where a leader epoch does
     * @param pieces in stream order
     */
    public Page(Position from, Position to, @Nullable HandOff handOff, Lineage lineage, List<Piece> pieces) {
        this(from, to, handOff, ChangeDates.NONE, lineage, pieces);
    }

    private Page(
            Position from,
            Position to,
            @Nullable HandOff handOff,
            ChangeDates dates,
            Lineage lineage,
            List<Piece> pieces) {
        this.from = from;
        this.to = to;
        this.handOff = handOff;
        this.dates = dates;
        this.lineage = lineage;
        this.pieces = pieces;
        int bytes = OVERHEAD_BYTES;
        int count = 0;
        for (int i = 0; i < pieces.size(); i++) {
            Piece piece = pieces.get(i);
            bytes += piece.storedBytes();
            count += piece.changes();
        }
        this.weight = bytes;
        this.changes = count;
    }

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

    public Position from() {
        return from;
    }

    public Position to() {
        return to;
    }

    public @Nullable HandOff handOff() {
        return handOff;
    }

    public Lineage lineage() {
        return lineage;
    }

    public List<Piece> pieces() {
        return pieces;
    }

    /** Returns the lineage at the page's end for a reader. One that stays within its stamp keeps its own epoch. */
    public Lineage lineageFor(Position position, Lineage own) {
        boolean keepsEpoch = own.hasEpoch() && to.stamp() <= position.stamp();
        return (keepsEpoch ? lineage.withEpoch(own.leaderEpoch()) : lineage).at(to);
    }

    /** Returns the lineage with which to go on. A hand-off's page has the one from before it is passed. */
    public Lineage past(Lineage atEnd) {
        return handOff == null ? atEnd : atEnd.past(handOff.stamp());
    }

    /** Returns the page with each piece {@linkplain Piece#quickToExpand quick to expand}. */
    public Page quickToExpand() {
        // An outsize one would take three more copies, and no longer be small while it waits for slow readers.
        for (int i = 0; i < pieces.size(); i++) {
            if (pieces.get(i).isSlowToExpand() && !isOutsize()) {
                return new Page(
                        from,
                        to,
                        handOff,
                        dates,
                        lineage,
                        pieces.stream().map(Piece::quickToExpand).toList());
            }
        }
        return this;
    }

    public Page with(Lineage other) {
        return new Page(from, to, handOff, dates, other, pieces);
    }

    /** Returns the dates that its changes had when it was made. What a node knows when it sends the page may differ. */
    public ChangeDates dates() {
        return dates;
    }

    public Page datedBy(ChangeDates other) {
        return other.equals(dates) ? this : new Page(from, to, handOff, other, lineage, pieces);
    }

    /** Returns what the page costs in credit and in buffers. */
    public int weight() {
        return weight;
    }

    public int changes() {
        return changes;
    }

    /** Returns the size of the changes when expanded. */
    public int rawBytes() {
        return sum(Piece::rawBytes);
    }

    /** Returns whether it needs room of its own when expanded. */
    public boolean isOutsize() {
        return rawBytes() > Limits.OUTSIZE_BYTES;
    }

    /** Returns the memory that a {@link PageReader} needs besides the page. */
    public long expandedBytes() {
        long bytes = 0;
        for (Piece piece : pieces) {
            bytes += Integer.toUnsignedLong(piece.expandedBytes());
        }
        return bytes;
    }

    /** Returns the stamp of the oldest change, or {@link Stamps#NONE}. */
    public long firstStamp() {
        return pieces.isEmpty() ? Stamps.NONE : pieces.get(0).stamp();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Page page
                && from.equals(page.from)
                && to.equals(page.to)
                && Objects.equals(handOff, page.handOff)
                && dates.equals(page.dates)
                && lineage.equals(page.lineage)
                && pieces.equals(page.pieces);
    }

    @Override
    public int hashCode() {
        return Objects.hash(from, to);
    }

    @Override
    public String toString() {
        return "Page[from=%s, to=%s, handOff=%s, lineage=%s, changes=%d]"
                .formatted(from, to, handOff, lineage, changes);
    }

    /** Writes what {@link #FIELDS} does, after its length. */
    void writeSized(ByteWriter out) {
        out.writeVarint(Bytes.lengthOf(encoded()));
        FIELDS.write(out, this);
    }

    private List<Bytes> encoded() {
        List<Bytes> known = encoded;
        if (known == null) {
            known = encode();
            encoded = known;
        }
        return known;
    }

    private List<Bytes> encode() {
        ByteWriter out = ByteWriter.gathering();
        from.writeTo(out);
        to.writeTo(out);
        out.writeByte((handOff == null ? 0 : HAS_HAND_OFF) | (dates.isEmpty() ? 0 : HAS_DATES));
        if (handOff != null) {
            Records.write(out, HandOff.class, handOff);
        }
        if (!dates.isEmpty()) {
            Records.write(out, ChangeDates.class, dates);
        }
        out.writeSigned(lineage.recoveries());
        out.writeSigned(lineage.leaderEpoch());
        out.writeSigned(lineage.earliestAt());
        Records.writeList(out, Piece.class, pieces);
        return out.parts();
    }

    private int sum(ToIntFunction<Piece> figure) {
        int sum = 0;
        for (int i = 0; i < pieces.size(); i++) {
            sum += figure.applyAsInt(pieces.get(i));
        }
        return sum;
    }
}
