package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.Base64;

/**
 * Where a reader is, in a form to keep: 36 bytes, or 48 URL-safe characters. Both forms sort in stream order.
 *
 * @param feedIdentity the feed's {@link Feed#identity()}, which no other feed or cluster shares
 * @param stream a stream's number, or one of the other choices of {@link View#stream()}
 * @param recoveries how many forced recoveries the cluster had had when the cursor was issued
 */
public record Cursor(long feedIdentity, int stream, Position position, int recoveries) implements Comparable<Cursor> {
    public static final int BYTES = 36;

    /** Format 1, placed so that the text starts with a letter. */
    private static final int VERSION = 0x31;

    private static final String BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final String SORTED = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";

    private static final byte[] TO_SORTED = translation(BASE64, SORTED);
    private static final byte[] TO_BASE64 = translation(SORTED, BASE64);

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(BYTES);
        out.writeByte(VERSION);
        out.writeFixed(feedIdentity, 6);
        out.writeFixed(stream, 4);
        out.writeFixed(position.stamp(), 8);
        out.writeFixed(position.partition(), 5);
        out.writeFixed(position.sequence(), 6);
        out.writeFixed(recoveries, 2);
        out.writeFixed(out.view().checksum(), 4);
        return out.toArray();
    }

    /** Reads the result of {@link #toBytes()}, or throws {@code CURSOR_DAMAGED}. */
    public static Cursor fromBytes(byte[] bytes) {
        if (bytes.length != BYTES) {
            throw damaged("it has " + bytes.length + " bytes instead of " + BYTES);
        }
        ByteReader in = Bytes.of(bytes).reader();
        int version = in.readByte();
        Cursor cursor = new Cursor(
                in.readFixed(6),
                (int) in.readFixed(4),
                new Position(in.readFixed(8), in.readFixed(5), in.readFixed(6)),
                (int) in.readFixed(2));
        if ((int) in.readFixed(4) != new Bytes(bytes, 0, BYTES - 4).checksum()) {
            throw damaged("its checksum does not match");
        }
        if (version != VERSION) {
            throw new BraidException(ErrorCode.UNSUPPORTED_VERSION, "The cursor is from a later release of Braid.");
        }
        return cursor;
    }

    /** Reads the result of {@link #toString()}, or throws {@code CURSOR_DAMAGED}. */
    public static Cursor parse(String text) {
        if (text.length() != BYTES / 3 * 4) {
            throw damaged("it has " + text.length() + " characters instead of " + BYTES / 3 * 4);
        }
        return fromBytes(Base64.getUrlDecoder().decode(translate(text, TO_BASE64)));
    }

    @Override
    public String toString() {
        return translate(Base64.getUrlEncoder().encodeToString(toBytes()), TO_SORTED);
    }

    /** Orders cursors of one stream. */
    @Override
    public int compareTo(Cursor other) {
        return position.compareTo(other.position);
    }

    private static byte[] translation(String from, String to) {
        byte[] table = new byte[128];
        for (int i = 0; i < from.length(); i++) {
            table[from.charAt(i)] = (byte) to.charAt(i);
        }
        return table;
    }

    private static String translate(String text, byte[] table) {
        char[] result = new char[text.length()];
        for (int i = 0; i < result.length; i++) {
            char digit = text.charAt(i);
            if (digit >= table.length || table[digit] == 0) {
                throw damaged("character " + (i + 1) + " cannot be part of one");
            }
            result[i] = (char) table[digit];
        }
        return new String(result);
    }

    private static BraidException damaged(String why) {
        return new BraidException(
                ErrorCode.CURSOR_DAMAGED, "Not a valid cursor: " + why + ". Pass it exactly as Braid returned it.");
    }
}
