package braid.catalog;

import braid.model.Feed;
import braid.model.Limits;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every table's own feed by its id. It never changes, and a changed copy shares all but one page with it. */
final class Tables extends AbstractMap<Integer, Feed> {
    private static final int PAGE_SIZE = 256;

    private static final @Nullable Feed[] EMPTY_PAGE = new Feed[PAGE_SIZE];

    static final Tables NONE = new Tables(emptyPages(), 0);

    private final @Nullable Feed[][] pages;
    private final long partitions;

    private Tables(@Nullable Feed[][] pages, long partitions) {
        this.pages = pages;
        this.partitions = partitions;
    }

    /** Returns a copy with another feed under a table's id, or with none. */
    Tables with(int id, @Nullable Feed table) {
        @Nullable Feed[][] changed = pages.clone();
        changed[id / PAGE_SIZE] = pages[id / PAGE_SIZE].clone();
        changed[id / PAGE_SIZE][id % PAGE_SIZE] = table;
        return new Tables(changed, partitions + partitionsOf(table) - partitionsOf(get(id)));
    }

    /** Returns how many partitions all the tables have. */
    long partitions() {
        return partitions;
    }

    @Override
    public @Nullable Feed get(@Nullable Object key) {
        return key instanceof Integer id && id >= 0 && id <= Limits.TABLES
                ? pages[id / PAGE_SIZE][id % PAGE_SIZE]
                : null;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return get(key) != null;
    }

    @Override
    public Set<Map.Entry<Integer, Feed>> entrySet() {
        Map<Integer, Feed> all = new LinkedHashMap<>();
        Arrays.stream(pages)
                .filter(page -> page != EMPTY_PAGE)
                .flatMap(Arrays::stream)
                .filter(Objects::nonNull)
                .forEach(table -> all.put(table.id(), table));
        return Collections.unmodifiableMap(all).entrySet();
    }

    private static int partitionsOf(@Nullable Feed table) {
        return table == null ? 0 : table.tables().get(0).partitions();
    }

    private static @Nullable Feed[][] emptyPages() {
        @Nullable Feed[][] pages = new Feed[Limits.TABLES / PAGE_SIZE + 1][];
        Arrays.fill(pages, EMPTY_PAGE);
        return pages;
    }
}
