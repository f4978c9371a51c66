package braid.catalog;

import braid.model.ClusterSettings;
import braid.model.Feed;
import braid.model.TableRetention;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that a copy of the catalog says about which history is kept.
 *
 * @param byTable only the tables that do not have the default
 * @param digest tells whether two nodes have the same rules for tables
 */
public record RetentionRules(
        ClusterSettings cluster, Map<Integer, TableRetention> byTable, DroppedTables dropped, long digest) {
    /** By table id, for the tables that do not have the default. */
    public static final Kind<OfTable> OF_TABLE = new Kind<>("table-retention/", OfTable.class);

    public record OfTable(int table, TableRetention retention) {}

    /** Reads the rule of every table that has one. Returns null while the cluster has no settings. */
    public static @Nullable RetentionRules in(Catalog catalog) {
        ClusterSettings cluster = catalog.settings();
        if (cluster == null) {
            return null;
        }
        Map<Integer, TableRetention> byTable = new TreeMap<>();
        DroppedTables dropped = DroppedTables.in(catalog);
        long digest = Arrays.stream(dropped.ids().bounds()).reduce(0, RetentionRules::mix);
        for (OfTable rule : catalog.all(OF_TABLE, "")) {
            byTable.put(rule.table, rule.retention);
            digest = mix(mix(mix(digest, rule.table), rule.retention.millis()), rule.retention.bytes());
        }
        return new RetentionRules(cluster, byTable, dropped, digest);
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

    /** Returns whether a feed may lose changes before their retention is over. */
    public static boolean limitsSizeOf(Catalog catalog, Feed feed) {
        ClusterSettings cluster = catalog.settings();
        return (cluster != null && cluster.limitsSize())
                || feed.tables().stream()
                        .anyMatch(table -> of(catalog, table.id()).limitsSize());
    }

    public TableRetention of(int table) {
        return byTable.getOrDefault(table, TableRetention.DEFAULT);
    }

    public long millisOf(int table) {
        return of(table).millisUnder(cluster.retentionMillis());
    }

    public long shortestMillis() {
        return byTable.keySet().stream().mapToLong(this::millisOf).reduce(cluster.retentionMillis(), Math::min);
    }

    public long longestMillis() {
        return byTable.keySet().stream().mapToLong(this::millisOf).reduce(cluster.retentionMillis(), Math::max);
    }

    private static long mix(long digest, long value) {
        long product = (digest + value + 1) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }
}
