package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one change, which stay the same from the writer to the consumer: a byte of flags, the sized key, and a
 * sized section for each flag that is set. Flag 1 is the value, which a delete lacks; flag 2 the headers. Readers skip
 * the sections of other flags, so a change can gain fields.
 *
 * <p>An instance is a reusable window onto one change, so that reading allocates nothing.
 */
public final class ChangeFormat {
    private static final int VALUE = 1;
    private static final int HEADERS = 2;

    private byte[] array = Bytes.EMPTY.array();
    private int keyOffset;
    private int keyLength;
    private int valueOffset;
    private int valueLength;
    private int headersOffset;
    private int headersLength;

    /** Writes a put, or with a null value a delete. Writes nothing if the change breaks a limit. */
    public static void write(ByteWriter out, Bytes key, @Nullable Bytes value, List<Header> headers) {
        Bytes encodedHeaders = encode(headers);
        checkLimits(key.length(), value == null ? 0 : value.length(), encodedHeaders.length());
        out.writeByte((value == null ? 0 : VALUE) | (headers.isEmpty() ? 0 : HEADERS));
        out.writeSized(key);
        if (value != null) {
            out.writeSized(value);
        }
        if (!headers.isEmpty()) {
            out.writeSized(encodedHeaders);
        }
    }

    /** Moves the window onto the reader's next change, and the reader past it. */
    public void read(ByteReader in) {
        array = in.array();
        int flags = in.readByte();
        keyLength = in.readLength();
        keyOffset = in.position();
        in.skip(keyLength);
        valueLength = -1;
        headersLength = 0;
        for (int flag = 1; flag <= flags; flag <<= 1) {
            if ((flags & flag) != 0) {
                int length = in.readLength();
                if (flag == VALUE) {
                    valueOffset = in.position();
                    valueLength = length;
                } else if (flag == HEADERS) {
                    headersOffset = in.position();
                    headersLength = length;
                }
                in.skip(length);
            }
        }
    }

    /** Throws unless every reader will be able to take this change. */
    public void validate() {
        checkLimits(keyLength, valueLength, headersLength);
        List<Header> unused = headers();
    }

    public byte[] array() {
        return array;
    }

    public int keyOffset() {
        return keyOffset;
    }

    public int keyLength() {
        return keyLength;
    }

    public int valueOffset() {
        return valueOffset;
    }

    /** Returns -1 for a delete. */
    public int valueLength() {
        return valueLength;
    }

    /** Returns where the headers are: each a sized name, then a sized value. */
    public int headersOffset() {
        return headersOffset;
    }

    public int headersLength() {
        return headersLength;
    }

    public Bytes key() {
        return new Bytes(array, keyOffset, keyLength);
    }

    public @Nullable Bytes value() {
        return valueLength < 0 ? null : new Bytes(array, valueOffset, valueLength);
    }

    public List<Header> headers() {
        if (headersLength == 0) {
            return List.of();
        }
        List<Header> headers = new ArrayList<>();
        ByteReader in = new ByteReader(array, headersOffset, headersLength);
        while (in.hasRemaining()) {
            headers.add(new Header(in.readSized().text(), in.readSized()));
        }
        return headers;
    }

    private static Bytes encode(List<Header> headers) {
        if (headers.isEmpty()) {
            return Bytes.EMPTY;
        }
        ByteWriter out = new ByteWriter();
        for (Header header : headers) {
            out.writeSized(Bytes.utf8(header.name()));
            out.writeSized(header.value());
        }
        return out.view();
    }

    private static void checkLimits(int key, int value, int headers) {
        if (key == 0) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "The key is empty. Every change needs a key.");
        }
        checkLimit("key", key, Limits.KEY_BYTES);
        checkLimit("value", value, Limits.VALUE_BYTES);
        checkLimit("list of headers", headers, Limits.HEADER_BYTES);
    }

    private static void checkLimit(String what, int bytes, int limit) {
        if (bytes > limit) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "The " + what + " has " + bytes + " bytes; the limit is " + limit + ".");
        }
    }
}
