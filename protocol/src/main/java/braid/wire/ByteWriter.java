package braid.wire;

import java.util.Arrays;

/** A growing array. Fixed-width numbers are big-endian; varints hold seven bits a byte, lowest first. */
public final class ByteWriter {
    private static final int KEPT_BYTES = 4 << 20;

    private byte[] array;
    private int size;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int capacity) {
        array = new byte[capacity];
    }

    public int size() {
        return size;
    }

    /** Forgets the content, which spoils every earlier {@link #view()}. A very large array is let go. */
    public void clear() {
        if (array.length > KEPT_BYTES) {
            array = new byte[KEPT_BYTES / 4];
        }
        size = 0;
    }

    /** Returns what has been written, without copying it. */
    public Bytes view() {
        return new Bytes(array, 0, size);
    }

    public byte[] toArray() {
        return Arrays.copyOf(array, size);
    }

    public void writeByte(int value) {
        reserve(1);
        array[size++] = (byte) value;
    }

    /** Writes the lowest {@code width} bytes of a number. */
    public void writeFixed(long value, int width) {
        reserve(width);
        size += width;
        setFixed(size - width, value, width);
    }

    public void setFixed(int at, long value, int width) {
        for (int i = 0; i < width; i++) {
            array[at + i] = (byte) (value >>> (8 * (width - 1 - i)));
        }
    }

    public void writeVarint(long value) {
        reserve(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            array[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        array[size++] = (byte) rest;
    }

    /** Writes a number that may be negative, in few bytes if it is near zero. */
    public void writeSigned(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    public void writeLongs(long[] values) {
        writeVarint(values.length);
        for (long value : values) {
            writeSigned(value);
        }
    }

    public void writeRaw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, array, size, length);
        size += length;
    }

    public void writeRaw(Bytes bytes) {
        writeRaw(bytes.array(), bytes.offset(), bytes.length());
    }

    /** Writes bytes after their length. */
    public void writeSized(Bytes bytes) {
        writeVarint(bytes.length());
        writeRaw(bytes);
    }

    /** Leaves {@code width} bytes for the length of what follows, and returns their place for {@link #endSized}. */
    int beginSized(int width) {
        reserve(width);
        size += width;
        return size - width;
    }

    /** Fills in a length as a varint, padded to its room. The content moves only if the room was too small. */
    void endSized(int at, int width) {
        int length = size - at - width;
        int needed = Math.max(width, (38 - Integer.numberOfLeadingZeros(length)) / 7);
        if (needed > width) {
            reserve(needed - width);
            System.arraycopy(array, at + width, array, at + needed, length);
            size += needed - width;
        }
        for (int i = 0; i < needed; i++) {
            array[at + i] = (byte) (((length >>> (7 * i)) & 0x7F) | (i < needed - 1 ? 0x80 : 0));
        }
    }

    private void reserve(int more) {
        if (array.length - size < more) {
            array = Arrays.copyOf(array, Math.max(size + more, 2 * array.length));
        }
    }
}
