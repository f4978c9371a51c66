package braid.catalog;

/**
 * A kind of record in the catalog. To keep a new kind, declare a constant of this type anywhere: read it with
 * {@link Catalog#get} and {@link Catalog#all} on any node, and change it through {@code braid.metadata.Editor}.
 *
 * @param prefix what its keys start with: a word and a slash, never reused
 * @param type a record that {@link braid.wire.Records} can encode
 */
public record Kind<T>(String prefix, Class<T> type) {
    /** Returns the key of the record with this name or number. */
    public String key(Object name) {
        return prefix + name;
    }
}
