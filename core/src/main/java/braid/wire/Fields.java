package braid.wire;

/**
 * Writes and reads a record's fields by hand. A record that is encoded for nearly every change declares one as a static
 * field named {@code FIELDS}, and {@link Records} then spares it the reflection.
 */
public interface Fields<T> {
    void write(ByteWriter out, T record);

    T read(ByteReader in);
}
