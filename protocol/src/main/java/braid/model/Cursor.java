package braid.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.Base64;

/**
 * Where a reader is, in a form to keep: 48 bytes, or 64 URL-safe characters. Both forms sort in stream order.
 *
 * @param feedIdentity the feed's {@link Feed#identity()}, which no other feed or cluster shares
 * @param stream a stream's number, or one of the other choices of {@link View#stream()}
 * @param firstLayout whether it is of a numbered stream as the {@linkplain View#firstLayout() first layout} has it
 * @param hidesLayout whether it may be of either kind of stream. Release 0.4.0 did not mark the first layout's cursors, and
 *     only an epoch tells those from the others. Short cursors never have one, and are taken to follow moves.
 */
public record Cursor(
        long feedIdentity, int stream, Position position, Lineage lineage, boolean firstLayout, boolean hidesLayout)
        implements Comparable<Cursor> {
    public static final int BYTES = 48;

    /** The stored form that ends after the count of recoveries. */
    private static final int SHORT_BYTES = 36;

    /** Format 1, placed so that the text starts with a letter. */
    private static final int VERSION = 0x31;

    /** Added to the stored number of a stream of the first layout. */
    private static final int FIRST_LAYOUT = 1 << 30;

    /** Added to the stored start of a cursor that follows moves and has no epoch. It comes after all that decides the order. */
    private static final long FOLLOWS_MOVES = Long.MIN_VALUE;

    /** The stored start of a cursor within a snapshot, whose stamp follows from the position. */
    private static final long IN_SNAPSHOT = Long.MAX_VALUE;

    private static final String BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final String SORTED = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

    private static final byte[] TO_SORTED = translation(BASE64, SORTED);
    private static final byte[] TO_BASE64 = translation(SORTED, BASE64);

    public Cursor {
        requireValid(position, lineage);
        lineage = lineage.at(position);
        firstLayout &= stream >= 0; // The whole feed and a partition are the same in every layout.
        hidesLayout &= needsMark(stream, lineage, firstLayout);
    }

    public Cursor(long feedIdentity, int stream, Position position, Lineage lineage, boolean firstLayout) {
        this(feedIdentity, stream, position, lineage, firstLayout, false);
    }

    public Cursor(long feedIdentity, int stream, Position position, Lineage lineage) {
        this(feedIdentity, stream, position, lineage, false);
    }

    /** Makes a cursor that vouches for no history. */
    public Cursor(long feedIdentity, int stream, Position position, int recoveries) {
        this(feedIdentity, stream, position, Lineage.of(recoveries));
    }

    /** Throws {@code CURSOR_DAMAGED} if a client's numbers are outside their ranges. */
    public static void requireValid(Position position, Lineage lineage) {
        if (!position.nearestValid().equals(position)) {
            throw damaged("no stream has " + position);
        }
        if (lineage.recoveries() < 0 || !lineage.allows(position)) {
            throw damaged("its count of recoveries or its start is negative");
        }
    }

    public int recoveries() {
        return lineage.recoveries();
    }

    /** Returns whether it lies within a snapshot, so that more rows or the snapshot's mark follow. */
    public boolean isInSnapshot() {
        return lineage.isInSnapshot();
    }

    /** Returns the cursor that has passed the hand-off at which this one has arrived. */
    public Cursor pastHandOff() {
        return new Cursor(
                feedIdentity,
                stream,
                Position.passed(position.stamp()),
                lineage.past(position.stamp()),
                firstLayout,
                hidesLayout);
    }

    /** Returns the same point in the stream of this number as the first layout has it, or as it follows moves. */
    public Cursor withFirstLayout(boolean first) {
        return new Cursor(feedIdentity, stream, position, lineage, first);
    }

    /** Throws {@code CURSOR_FOREIGN} if it {@link #hidesLayout}, and the two kinds of its stream have parted before it. */
    public void requireKnownLayout(Feed feed) {
        if (!hidesLayout
                || feedIdentity != feed.identity()
                || stream >= feed.layouts().get(0).streams()) {
            return;
        }
        HandOff first = feed.nextHandOff(stream, Position.START);
        if (feed.horizonOf(stream) != Stamps.NONE
                || (first != null && Position.endOf(first.stamp()).isBefore(position))) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    ("This cursor of an earlier release does not say whether its stream follows moves. If a Java reader with"
                                    + " firstLayout() gave it, use %s in its place. Otherwise use %s.")
                            .formatted(withFirstLayout(true), withFirstLayout(false)));
        }
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(BYTES);
        out.writeByte(VERSION);
        out.writeFixed(feedIdentity, 6);
        out.writeFixed(firstLayout ? stream + FIRST_LAYOUT : stream, 4);
        out.writeFixed(position.stamp(), 8);
        out.writeFixed(position.partition(), 5);
        out.writeFixed(position.sequence(), 6);
        out.writeFixed(lineage.recoveries(), 2);
        out.writeFixed(lineage.leaderEpoch(), 4);
        boolean isMarked = needsMark(stream, lineage, firstLayout) && !hidesLayout;
        out.writeFixed((isInSnapshot() ? IN_SNAPSHOT : lineage.earliestAt()) | (isMarked ? FOLLOWS_MOVES : 0), 8);
        out.writeFixed(out.view().checksum(), 4);
        return out.toArray();
    }

    /** Reads the result of {@link #toBytes()}, or throws {@code CURSOR_DAMAGED}. */
    public static Cursor fromBytes(byte[] bytes) {
        if (bytes.length != BYTES && bytes.length != SHORT_BYTES) {
            throw damaged("it has " + bytes.length + " bytes instead of " + BYTES);
        }
        ByteReader in = Bytes.of(bytes).reader();
        int version = in.readByte();
        long feedIdentity = in.readFixed(6);
        int stream = (int) in.readFixed(4);
        Position position = new Position(in.readFixed(8), in.readFixed(5), in.readFixed(6));
        int recoveries = (int) in.readFixed(2);
        int epoch = bytes.length == SHORT_BYTES ? Lineage.UNKNOWN_EPOCH : (int) in.readFixed(4);
        long start = bytes.length == SHORT_BYTES ? Stamps.NONE : in.readFixed(8);
        long earliestAt = start & ~FOLLOWS_MOVES;
        Lineage lineage = new Lineage(
                recoveries, epoch, earliestAt == IN_SNAPSHOT ? -(position.completeStamp() + 1) : earliestAt);
        boolean isMarked = (start & FOLLOWS_MOVES) != 0;
        boolean firstLayout = stream >= FIRST_LAYOUT;
        if ((int) in.readFixed(4) != new Bytes(bytes, 0, bytes.length - 4).checksum()) {
            throw damaged("its checksum does not match");
        }
        if (version != VERSION || (isMarked && !needsMark(stream, lineage, firstLayout))) {
            throw new BraidException(ErrorCode.UNSUPPORTED_VERSION, "The cursor is from a later release of Braid.");
        }
        return new Cursor(
                feedIdentity,
                firstLayout ? stream - FIRST_LAYOUT : stream,
                position,
                lineage,
                firstLayout,
                !isMarked && bytes.length == BYTES);
    }

    /** Reads the result of {@link #toString()}, or throws {@code CURSOR_DAMAGED}. */
    public static Cursor parse(String text) {
        if (text.length() != BYTES / 3 * 4 && text.length() != SHORT_BYTES / 3 * 4) {
            throw damaged("it has " + text.length() + " characters instead of " + BYTES / 3 * 4);
        }
        return fromBytes(Base64.getUrlDecoder().decode(toBase64(text)));
    }

    @Override
    public String toString() {
        byte[] digits = Base64.getUrlEncoder().encode(toBytes());
        for (int i = 0; i < digits.length; i++) {
            digits[i] = TO_SORTED[digits[i]];
        }
        return new String(digits, ISO_8859_1);
    }

    /** Orders cursors of one stream. */
    @Override
    public int compareTo(Cursor other) {
        return position.compareTo(other.position);
    }

    private static boolean needsMark(int stream, Lineage lineage, boolean firstLayout) {
        return stream >= 0 && !firstLayout && !lineage.hasEpoch();
    }

    private static byte[] translation(String from, String to) {
        byte[] table = new byte[128];
        for (int i = 0; i < from.length(); i++) {
            table[from.charAt(i)] = (byte) to.charAt(i);
        }
        return table;
    }

    private static byte[] toBase64(String text) {
        byte[] digits = new byte[text.length()];
        for (int i = 0; i < digits.length; i++) {
            char digit = text.charAt(i);
            if (digit >= TO_BASE64.length || TO_BASE64[digit] == 0) {
                throw damaged("character " + (i + 1) + " cannot be part of one");
            }
            digits[i] = TO_BASE64[digit];
        }
        return digits;
    }

    private static BraidException damaged(String why) {
        return new BraidException(
                ErrorCode.CURSOR_DAMAGED, "Not a valid cursor: " + why + ". Pass it exactly as Braid returned it.");
    }
}
