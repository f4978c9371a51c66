package braid.postgres;

import org.jspecify.annotations.Nullable;

/**
 * A change of a row, or news of a whole table.
 *
 * @param table the table's {@link Table#id}
 * @param key the row's primary key, as a JSON object in UTF-8, or null if the change is about the whole table
 * @param value a JSON object in UTF-8, which {@link ChangeJson} describes
 */
public record CapturedChange(Position position, Op op, String table, byte @Nullable [] key, byte[] value) {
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
        /** The table was dropped or renamed, or is no longer selected. */
        DROP("drop");

        final String code;

        Op(String code) {
            this.code = code;
        }
    }
}
