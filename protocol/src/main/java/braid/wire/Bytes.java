package braid.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A part of an array that nobody changes any more, so that it can be shared without copying. */
public record Bytes(byte[] array, int offset, int length) {
    public static final Bytes EMPTY = of(new byte[0]);

    private static final int SLIGHT_BYTES = 128;

    public static Bytes of(byte[] array) {
        return new Bytes(array, 0, array.length);
    }

    public static Bytes utf8(String text) {
        return of(text.getBytes(UTF_8));
    }

    public static int lengthOf(List<Bytes> parts) {
        int length = 0;
        for (int i = 0; i < parts.size(); i++) {
            length = Math.addExact(length, parts.get(i).length);
        }
        return length;
    }

    public static Bytes join(List<Bytes> parts) {
        ByteWriter out = new ByteWriter(lengthOf(parts));
        parts.forEach(out::writeRaw);
        return out.view();
    }

    public Bytes slice(int from, int size) {
        Objects.checkFromIndexSize(from, size, length);
        return new Bytes(array, offset + from, size);
    }

    /** Returns where some bytes begin in these if they are a {@link #slice} of them, or else -1. */
    public int offsetOf(Bytes slice) {
        boolean within =
                slice.array == array && slice.offset >= offset && slice.offset + slice.length <= offset + length;
        return within ? slice.offset - offset : -1;
    }

    public byte[] copy() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    /** Returns these bytes in an array that holds little else, which is a copy only if need be. */
    public Bytes toKeep() {
        return array.length - length > Math.max(SLIGHT_BYTES, length / 8) ? of(copy()) : this;
    }

    public ByteReader reader() {
        return new ByteReader(array, offset, length);
    }

    public boolean startsWith(Bytes prefix) {
        return length >= prefix.length && slice(0, prefix.length).equals(prefix);
    }

    public String text() {
        return length == 0 ? "" : new String(array, offset, length, UTF_8);
    }

    public int checksum() {
        CRC32C crc = new CRC32C();
        crc.update(array, offset, length);
        return (int) crc.getValue();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bytes that
                && Arrays.equals(array, offset, offset + length, that.array, that.offset, that.offset + that.length);
    }

    @Override
    public int hashCode() {
        return checksum();
    }

    @Override
    public String toString() {
        return length + " bytes";
    }
}
