package braid.catalog;

import braid.model.Feed;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tables by their 16-bit ids. It never changes, and a changed copy shares all but one of its 256 rows. */
final class TableMap extends AbstractMap<Integer, Feed> {
    private static final int ROW = 256;
    static final TableMap EMPTY = new TableMap(emptyRows(), 0);

    private final @Nullable Feed[][] rows;
    private final int size;

    private TableMap(@Nullable Feed[][] rows, int size) {
        this.rows = rows;
        this.size = size;
    }

    /** Returns a copy that has a table, or with null lacks it. */
    TableMap with(int id, @Nullable Feed table) {
        @Nullable Feed[][] copy = rows.clone();
        copy[id / ROW] = rows[id / ROW].clone();
        copy[id / ROW][id % ROW] = table;
        return new TableMap(copy, size + (table == null ? 0 : 1) - (containsKey(id) ? 1 : 0));
    }

    @Override
    public @Nullable Feed get(Object key) {
        return key instanceof Integer id && id >= 0 && id < ROW * ROW ? rows[id / ROW][id % ROW] : null;
    }

    @Override
    public boolean containsKey(Object key) {
        return get(key) != null;
    }

    @Override
    public Set<Entry<Integer, Feed>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Entry<Integer, Feed>> iterator() {
                return Arrays.stream(rows)
                        .filter(row -> row != EMPTY.rows[0])
                        .flatMap(Arrays::stream)
                        .filter(Objects::nonNull)
                        .map(table -> Map.entry(table.id(), table))
                        .iterator();
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    private static @Nullable Feed[][] emptyRows() {
        @Nullable Feed[][] rows = new Feed[ROW][];
        Arrays.fill(rows, new Feed[ROW]);
        return rows;
    }
}
