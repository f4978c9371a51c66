package braid.catalog;

import braid.model.ClusterSettings;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.TableRetention;
import braid.model.TableStamps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** All that a copy of the catalog says about which history is kept. */
public final class RetentionRules {
    /** By table id, for the tables that do not have the default. */
    public static final Kind<OfTable> OF_TABLE = new Kind<>("table-retention/", OfTable.class);

    public record OfTable(int table, TableRetention retention) {}

    private final ClusterSettings cluster;
    private final NavigableMap<Integer, TableRetention> byTable = new TreeMap<>();
    private final DroppedTables dropped;
    private final long digest;
    private final long[] retentions;
    private final List<Integer> withSizes;
    private final boolean keepAnyValues;

    private RetentionRules(ClusterSettings cluster, Catalog catalog) {
        this.cluster = cluster;
        this.dropped = catalog.droppedTables();
        long mixed = Arrays.stream(dropped.ids().bounds()).reduce(0, RetentionRules::mix);
        for (OfTable rule : catalog.all(OF_TABLE, "")) {
            byTable.put(rule.table, rule.retention);
            mixed = mix(mix(mix(mixed, rule.table), rule.retention.millis()), rule.retention.bytes());
        }
        List<Keeping> keepings = catalog.all(Keeping.KIND, "");
        this.keepAnyValues = keepings.stream().anyMatch(Keeping::latest);
        for (Keeping keeping : keepings) {
            mixed = mix(mix(mixed, keeping.table()), keeping.changed());
        }
        this.digest = mixed;
        this.retentions = LongStream.concat(
                        LongStream.of(cluster.retentionMillis()),
                        byTable.keySet().stream().mapToLong(this::millisOf))
                .sorted()
                .distinct()
                .toArray();
        this.withSizes = byTable.keySet().stream()
                .filter(table -> of(table).limitsSize())
                .toList();
    }

    /** Reads the rule of every table that has one. Returns null while the cluster has no settings. */
    static @Nullable RetentionRules in(Catalog catalog) {
        ClusterSettings cluster = catalog.settings();
        return cluster == null ? null : new RetentionRules(cluster, catalog);
    }

    /** Reads one table's rule. */
    public static TableRetention of(Catalog catalog, int table) {
        OfTable rule = catalog.get(OF_TABLE, table);
        return rule == null ? TableRetention.DEFAULT : rule.retention;
    }

    /** Returns how far behind a reader of a feed may be: the shortest retention of its tables. */
    public static long shortestMillisOf(Catalog catalog, Feed feed) {
        long clusterMillis = catalog.retentionMillis();
        return feed.tables().stream()
                .mapToLong(table -> of(catalog, table.id()).millisUnder(clusterMillis))
                .min()
                .orElse(clusterMillis);
    }

    public ClusterSettings cluster() {
        return cluster;
    }

    public DroppedTables dropped() {
        return dropped;
    }

    /** Returns a number that tells whether two nodes have the same rules for tables and their latest values, and know of the same drops. */
    public long digest() {
        return digest;
    }

    public boolean areSameAs(@Nullable RetentionRules others) {
        return others != null && digest == others.digest && cluster.equals(others.cluster);
    }

    /** Returns whether every table goes by the cluster's settings alone. */
    public boolean areUniform() {
        return byTable.isEmpty();
    }

    /** Returns whether any table has a size of its own. */
    public boolean limitTables() {
        return !withSizes.isEmpty();
    }

    public boolean keepAnyValues() {
        return keepAnyValues;
    }

    public List<Integer> tablesWithSizes() {
        return withSizes;
    }

    public boolean limitAnySize() {
        return limitTables() || cluster.limitsSize();
    }

    public TableRetention of(int table) {
        return byTable.getOrDefault(table, TableRetention.DEFAULT);
    }

    public long millisOf(int table) {
        return of(table).millisUnder(cluster.retentionMillis());
    }

    /** Returns the different times for which tables are kept, rising. The cluster's is among them. */
    public LongStream retentions() {
        return Arrays.stream(retentions);
    }

    public long shortestMillis() {
        return retentions[0];
    }

    public long longestMillis() {
        return retentions[retentions.length - 1];
    }

    /** Takes a stamp for each of the {@link #retentions}. Gives some tables their own, and all others that of one retention. */
    public TableStamps byTable(long[] stamps, IntStream tables, long millisOfOthers) {
        LongUnaryOperator stampOf = millis -> stamps[Arrays.binarySearch(retentions, millis)];
        return TableStamps.of(
                stampOf.applyAsLong(millisOfOthers),
                tables.boxed()
                        .collect(Collectors.toMap(table -> table, table -> stampOf.applyAsLong(millisOf(table)))));
    }

    /** Divides partitions by the rules of their tables. There is always a part, if only an empty one. */
    public Map<TableRetention, PartitionSet> split(PartitionSet partitions) {
        Map<TableRetention, List<PartitionSet>> tablesByRule = new LinkedHashMap<>();
        long[] bounds = partitions.bounds();
        for (int i = 0; i < bounds.length; i += 2) {
            byTable.subMap(PartitionIds.table(bounds[i]), true, PartitionIds.table(bounds[i + 1] - 1), true)
                    .forEach((table, rule) -> tablesByRule
                            .computeIfAbsent(rule, first -> new ArrayList<>())
                            .add(PartitionSet.ofTables(table)));
        }
        Map<TableRetention, PartitionSet> parts = new LinkedHashMap<>();
        tablesByRule.forEach((rule, tables) -> parts.put(rule, partitions.intersection(PartitionSet.union(tables))));
        PartitionSet rest = partitions.without(PartitionSet.union(parts.values()));
        if (!rest.isEmpty() || parts.isEmpty()) {
            parts.put(TableRetention.DEFAULT, rest);
        }
        return parts;
    }

    private static long mix(long digest, long value) {
        long product = (digest + value + 1) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
