package braid.catalog;

import braid.wire.Since;

/** Marks a table that a source has written rows to. Anybody may make another table whose name has a source's prefix. */
@Since(9)
public record SourcedTable(int table) {
    /** By table id. */
    @Since(9)
    public static final Kind<SourcedTable> KIND = new Kind<>("sourced-table/", SourcedTable.class);

    public static boolean isMarked(int table, Catalog catalog) {
        return catalog.get(KIND, table) != null;
    }
}
