package braid.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes records by their declaration, so that a message or a stored structure is defined in one place.
 *
 * <p>A record is its length, then its fields in order. A field may be a boolean, int, long, String, {@link Bytes},
 * int[], long[], enum, record, sealed interface of {@link Tag}ged records, or a List of those, and may be
 * {@code @Nullable}. Fields are only ever added at the end: a reader skips those that it does not know, and takes
 * zero, empty or null for those that the writer did not know.
 */
public final class Records {
    private Records() {}

    /**
     * Encodes a value; {@code type} is its record class, or the sealed interface to decode it by. The result holds hardly
     * more memory than its length, by which logs and checkpoints count it.
     */
    public static <T> Bytes encode(Class<T> type, T value) {
        ByteWriter out = new ByteWriter();
        write(out, type, value);
        return out.view().toKeep();
    }

    /** Decodes a value, whose {@link Bytes} fields share the array of {@code bytes}. */
    public static <T> T decode(Class<T> type, Bytes bytes) {
        return read(bytes.reader(), type);
    }

    public static <T> void write(ByteWriter out, Class<T> type, T value) {
        Formats.of(type).write(out, value);
    }

    public static <T> T read(ByteReader in, Class<T> type) {
        return type.cast(Formats.of(type).read(in));
    }

    public static <T> void writeList(ByteWriter out, Class<T> type, List<T> list) {
        new ListFormat(Formats.of(type)).write(out, list);
    }

    @SuppressWarnings("unchecked") // A type's format reads only that type.
    public static <T> List<T> readList(ByteReader in, Class<T> type) {
        return (List<T>) new ListFormat(Formats.of(type)).read(in);
    }

    public static <T> void writeNullable(ByteWriter out, Class<T> type, @Nullable T value) {
        out.writeByte(value == null ? 0 : 1);
        if (value != null) {
            write(out, type, value);
        }
    }

    public static <T> @Nullable T readNullable(ByteReader in, Class<T> type) {
        return in.readByte() == 0 ? null : read(in, type);
    }
}
