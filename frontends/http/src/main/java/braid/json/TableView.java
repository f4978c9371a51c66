package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;

/** A table, and the number of streams of its own feed. */
public record TableView(String name, int partitions, String partitionBy, int streams) {
    /** How a table is partitioned unless a prefix is named. */
    public static final String BY_KEY = "key";

    /** Followed by the delimiter that ends the prefix. */
    public static final String BY_PREFIX = "prefix:";

    public static TableView of(Feed own) {
        Table table = own.tables().get(0);
        String by = table.delimiter().isEmpty() ? BY_KEY : BY_PREFIX + table.delimiter();
        return new TableView(table.name(), table.partitions(), by, own.streams());
    }

    /** Returns the delimiter that a value of {@link #partitionBy} stands for. */
    public static String delimiterOf(String partitionBy) {
        if (partitionBy.equals(BY_KEY)) {
            return "";
        }
        if (partitionBy.startsWith(BY_PREFIX) && partitionBy.length() > BY_PREFIX.length()) {
            return partitionBy.substring(BY_PREFIX.length());
        }
        throw new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "A table is partitioned by 'key', or by 'prefix:' and a delimiter as in 'prefix:/', not by '%s'."
                        .formatted(partitionBy));
    }
}
