package braid.catalog;

import braid.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The last changes of settings that have changed a {@link LossMargin}, oldest first. A loss is measured against the least in its time. */
@Since(9)
public record MarginChanges(List<Change> all) {
    @Since(9)
    public static final Kind<MarginChanges> KIND = new Kind<>("margin-changes/", MarginChanges.class);

    public static final int ALL_TABLES = -1;

    /** Beyond this the oldest two become one, which concerns all tables. */
    private static final int MOST = 64;

    /** Has the most margin that holds for a loss which began before it. */
    public record Change(int table, long atMillis, long marginMillis) {}

    public static MarginChanges in(Catalog catalog) {
        return Objects.requireNonNullElse(catalog.get(KIND, ""), new MarginChanges(List.of()));
    }

    /** A margin that is lowered leaves none: records have already gone on the word of the longer history. */
    public MarginChanges with(int table, long atMillis, long before, long after) {
        if (before == after) {
            return this;
        }
        List<Change> changes = new ArrayList<>(all);
        changes.add(new Change(table, atMillis, after < before ? 0 : before));
        if (changes.size() > MOST) {
            Change first = changes.remove(0);
            Change next = changes.get(0);
            changes.set(
                    0,
                    new Change(
                            ALL_TABLES,
                            Math.max(first.atMillis, next.atMillis),
                            Math.min(first.marginMillis, next.marginMillis)));
        }
        return new MarginChanges(changes);
    }

    long leastSince(long millis, int table, long present) {
        return all.stream()
                .filter(change -> change.atMillis > millis && (change.table == table || change.table == ALL_TABLES))
                .mapToLong(Change::marginMillis)
                .reduce(present, Math::min);
    }
}
