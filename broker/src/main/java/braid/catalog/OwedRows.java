package braid.catalog;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KeyDigest;
import braid.model.Table;
import braid.wire.Bytes;
import braid.wire.Since;
import java.util.List;
import java.util.Set;

/**
 * Says that a table lacks rows which a source has yet to read from its database. A snapshot that is asked for meanwhile waits.
 *
 * @param source empty if it has stopped following the table before the copy ended
 * @param key empty for all the rows of a first copy, or else that of a row which an erasure has taken
 * @param ticket drawn anew each time, so that late word of an earlier delivery ends nothing
 */
@Since(9)
public record OwedRows(int table, String source, Bytes key, long ticket) {
    /** By {@link #name}. */
    @Since(9)
    public static final Kind<OwedRows> KIND = new Kind<>("owed-rows/", OwedRows.class);

    /** Stands for a copy that no source will end. Another first copy replaces it, and so does declaring the table complete. */
    public static OwedRows abandoned(int table, String bySource) {
        return new OwedRows(table, "", Bytes.EMPTY, bySource.hashCode());
    }

    /** Returns the name of such a record, whichever source has left it. */
    public static String nameOfAbandoned(int table) {
        return abandoned(table, "").name();
    }

    public String name() {
        return KeyDigest.of(key).nameIn(table) + "/" + source;
    }

    /** Returns the debts of the same rows, which the sources of one table each have. */
    public List<OwedRows> ofAllSources(Catalog catalog) {
        return catalog.all(KIND, KeyDigest.of(key).nameIn(table) + "/");
    }

    public boolean isOfOneRow() {
        return key.length() > 0;
    }

    /** Returns the debts of a feed's tables. */
    public static List<OwedRows> of(Catalog catalog, Feed feed) {
        return feed.tables().stream()
                .flatMap(table -> catalog.all(KIND, table.id() + "/").stream())
                .toList();
    }

    /** Refuses for now if any of a feed's tables lacks a copy, or one of the erased rows with these names. */
    public static void requireNone(Catalog catalog, Feed feed, Set<String> erased) {
        for (Table table : feed.tables()) {
            for (OwedRows owed : catalog.all(KIND, table.id() + "/")) {
                if (!owed.isOfOneRow() || erased.contains(owed.name())) {
                    throw owed.refusalFor(table);
                }
            }
        }
    }

    private BraidException refusalFor(Table lacking) {
        if (source.isEmpty()) {
            return new BraidException(
                    ErrorCode.CONFLICT,
                    ("A snapshot of table '%s' would be incomplete: its source stopped following it before a copy had ended. Have a"
                                    + " source copy it again, or run 'braid table set %1$s --keep latest --complete'.")
                            .formatted(lacking.name()));
        }
        String work = isOfOneRow() ? "copying an erased row of" : "still copying";
        return new BraidException(
                ErrorCode.BUSY,
                "Source '%s' is %s '%s', so a snapshot would be incomplete. See 'braid source show %1$s'."
                        .formatted(source, work, lacking.name()),
                250);
    }
}
