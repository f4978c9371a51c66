package braid.wire;

/**
 * Writes and reads a record's fields by hand. A record that is encoded for nearly every change, or in every tick, declares one as a static
 * field named {@code FIELDS}, and {@link Records} then spares it the reflection.
 *
 * <p>Unlike {@link Records}, these fill in nothing: read a field that is added later only if bytes remain. List each
 * such record in {@code FieldsTest}, which fails if a component is left out.
 */
public interface Fields<T> {
    void write(ByteWriter out, T record);

    T read(ByteReader in);
}
