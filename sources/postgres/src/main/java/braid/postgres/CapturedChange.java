package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * A change of a row, or news of a whole table.
 *
 * @param key the row's primary key, as a JSON object in UTF-8, or null if the change is about the whole table
 * @param value a JSON object in UTF-8, which {@link ChangeJson} describes
 */
public record CapturedChange(Position position, Op op, Table definition, byte @Nullable [] key, byte[] value) {
    public static final int MOST_BYTES = 8 << 20;
    public static final int MOST_KEY_BYTES = 16 << 10;

    private static final int KEY_BYTES_SHOWN = 200;

    public enum Op {
        CREATE("c"),
        UPDATE("u"),
        DELETE("d"),
        /** A row as a query found it. */
        READ("r"),
        /**
         * Every row of this source's table whose latest change is before the position {@code "older_than"} is gone. It
         * stands for a TRUNCATE, and also ends each copy, to remove the rows whose deletes were missed.
         */
        SWEEP("t"),
        /** The table is captured from here on, with the {@code "columns"} and {@code "key"} given. */
        DEFINE("define"),
        /** The table's changes are left out from here on, for the {@code "reason"} given. A copy makes up for them. */
        SUSPEND("suspend"),
        /** The table was dropped or renamed, or is a partition that was attached or detached. Its rows are gone. */
        DROP("drop");

        final String code;

        Op(String code) {
            this.code = code;
        }
    }

    /** Returns the table's {@link Table#id}. */
    public String table() {
        return definition.id();
    }

    /** For a sink that has these limits. */
    public void requireWithinLimits() {
        if (key != null && (value.length > MOST_BYTES || key.length > MOST_KEY_BYTES)) {
            throw SourceException.tooLarge("A change of the row %s of %s has %d bytes, and its key %d."
                    .formatted(
                            new String(key, 0, Math.min(key.length, KEY_BYTES_SHOWN), UTF_8),
                            table(),
                            value.length,
                            key.length));
        }
    }
}
