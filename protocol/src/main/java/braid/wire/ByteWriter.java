package braid.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A growing array. Fixed-width numbers are big-endian; varints hold seven bits a byte, lowest first. */
public final class ByteWriter {
    public static final int MOST_VARINT_BYTES = 10;

    /** A node's collector gives an array of 2 MiB or more whole regions of 4 MiB, and never moves it. */
    private static final int KEPT_BYTES = (2 << 20) - 64;

    /** Below this, to copy bytes costs less than to list them. */
    private static final int SHARED_FROM_BYTES = 1 << 10;

    /** Bytes that belong before an index of the array. */
    private record Shared(int at, Bytes bytes) {}

    private final @Nullable List<Shared> shared;
    private final int sharedFromBytes;
    private byte[] array;
    private int size;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int capacity) {
        this(new byte[capacity], null, 0);
    }

    private ByteWriter(byte[] array, @Nullable List<Shared> shared, int sharedFromBytes) {
        this.sharedFromBytes = sharedFromBytes;
        this.array = array;
        this.shared = shared;
    }

    /** Returns a writer that keeps large {@link #writeSized} bytes where they are. Its content is had from {@link #parts()}. */
    public static ByteWriter gathering() {
        return gathering(SHARED_FROM_BYTES);
    }

    /** Does the same for all such bytes from a size on. */
    public static ByteWriter gathering(int fromBytes) {
        return new ByteWriter(new byte[128], new ArrayList<>(), fromBytes);
    }

    /** Returns a writer that goes on at an index of an array. It must have room for all, and for a varint {@link #MOST_VARINT_BYTES}. */
    public static ByteWriter into(byte[] array, int at) {
        ByteWriter writer = new ByteWriter(array, null, 0);
        writer.size = at;
        return writer;
    }

    public int size() {
        return size + sharedAfter(-1);
    }

    /** Forgets the content, which spoils every earlier {@link #view()}. A very large array is let go. */
    public void clear() {
        if (array.length > KEPT_BYTES) {
            array = new byte[KEPT_BYTES / 2];
        }
        size = 0;
        if (shared != null) {
            shared.clear();
        }
    }

    /** Returns what has been written, without copying it. */
    public Bytes view() {
        if (shared != null) {
            throw new IllegalStateException("A gathering writer's content is in parts");
        }
        return new Bytes(array, 0, size);
    }

    /** Returns what has been written, in order, without copying it. */
    public List<Bytes> parts() {
        if (shared == null || shared.isEmpty()) {
            return List.of(new Bytes(array, 0, size));
        }
        List<Bytes> parts = new ArrayList<>(2 * shared.size() + 1);
        int from = 0;
        for (Shared next : shared) {
            parts.add(new Bytes(array, from, next.at - from));
            parts.add(next.bytes);
            from = next.at;
        }
        parts.add(new Bytes(array, from, size - from));
        return parts;
    }

    public byte[] toArray() {
        return view().copy();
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
        if (array.length - size < MOST_VARINT_BYTES) {
            reserve(MOST_VARINT_BYTES);
        }
        byte[] into = array;
        int at = size;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            into[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        into[at] = (byte) rest;
        size = at + 1;
    }

    /** Returns how many bytes {@link #writeSigned} takes for a number. */
    public static int signedBytes(long value) {
        int bytes = 1;
        for (long rest = folded(value) >>> 7; rest != 0; rest >>>= 7) {
            bytes++;
        }
        return bytes;
    }

    private static long folded(long signed) {
        return (signed << 1) ^ (signed >> 63);
    }

    /** Writes a number that may be negative, in few bytes if it is near zero. */
    public void writeSigned(long value) {
        writeVarint(folded(value));
    }

    public void writeLongs(long[] values) {
        writeVarint(values.length);
        for (long value : values) {
            writeSigned(value);
        }
    }

    public void writeInts(int[] values) {
        writeVarint(values.length);
        for (int value : values) {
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
        writeShared(bytes);
    }

    /** Writes bytes that will not change, which a {@linkplain #gathering() gathering} writer need not copy. */
    public void writeShared(Bytes bytes) {
        if (shared != null && bytes.length() >= sharedFromBytes) {
            shared.add(new Shared(size, bytes));
        } else {
            writeRaw(bytes);
        }
    }

    /** Leaves {@code width} bytes for the length of what follows, and returns their place for {@link #endSized}. */
    int beginSized(int width) {
        reserve(width);
        size += width;
        return size - width;
    }

    /** Fills in a length as a varint, padded to its room. The content moves only if the room was too small. */
    void endSized(int at, int width) {
        int length = size - at - width + sharedAfter(at);
        int needed = Math.max(width, (38 - Integer.numberOfLeadingZeros(length)) / 7);
        if (needed > width) {
            widen(at + width, needed - width);
        }
        for (int i = 0; i < needed; i++) {
            array[at + i] = (byte) (((length >>> (7 * i)) & 0x7F) | (i < needed - 1 ? 0x80 : 0));
        }
    }

    /** Makes a gap at an index. */
    private void widen(int at, int gap) {
        reserve(gap);
        System.arraycopy(array, at, array, at + gap, size - at);
        size += gap;
        if (shared != null) {
            for (int i = shared.size() - 1; i >= 0 && shared.get(i).at >= at; i--) {
                shared.set(i, new Shared(shared.get(i).at + gap, shared.get(i).bytes));
            }
        }
    }

    private int sharedAfter(int at) {
        int bytes = 0;
        if (shared != null) {
            for (int i = shared.size() - 1; i >= 0 && shared.get(i).at > at; i--) {
                bytes = Math.addExact(bytes, shared.get(i).bytes.length());
            }
        }
        return bytes;
    }

    private void reserve(int more) {
        if (array.length - size < more) {
            int doubled = size + more <= KEPT_BYTES ? Math.min(2 * array.length, KEPT_BYTES) : 2 * array.length;
            array = Arrays.copyOf(array, Math.max(size + more, doubled));
        }
    }
}
