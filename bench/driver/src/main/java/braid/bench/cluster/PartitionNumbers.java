package braid.bench.cluster;

import braid.bench.system.Logs;
import braid.model.Feed;
import braid.model.PartitionIds;
import braid.model.ShardMap;
import braid.model.Table;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Numbers the partitions of the workload's tables, one table after another. */
final class PartitionNumbers implements Logs {
    private final List<Table> tables;
    private final int[] firstByIndex;
    private final int[] firstById;
    private volatile ShardMap shards;

    PartitionNumbers(List<Table> tables) {
        this.tables = tables;
        shards = ShardMap.founding(tables.get(0).shards());
        firstByIndex = new int[tables.size() + 1];
        firstById = new int[tables.stream().mapToInt(Table::id).max().orElseThrow() + 1];
        for (int i = 0; i < tables.size(); i++) {
            firstById[tables.get(i).id()] = firstByIndex[i];
            firstByIndex[i + 1] = firstByIndex[i] + tables.get(i).partitions();
        }
    }

    @Override
    public int count() {
        return firstByIndex[tables.size()];
    }

    @Override
    public int of(int table, int partition) {
        return firstByIndex[table] + partition;
    }

    @Override
    public String name(int log) {
        int table = tableOf(log);
        return tables.get(table).name() + "/" + (log - firstByIndex[table]);
    }

    @Override
    public Optional<Table> table(int table) {
        return Optional.of(tables.get(table));
    }

    @Override
    public int shardOf(int log) {
        int table = tableOf(log);
        return shards.now().shardAt(tables.get(table).slotOf(log - firstByIndex[table]));
    }

    void follow(ShardMap open) {
        shards = open;
    }

    String tableName(int table) {
        return tables.get(table).name();
    }

    int tableNamed(String name) {
        int table = 0;
        while (!tableName(table).equals(name)) {
            table++;
        }
        return table;
    }

    int ofPartitionId(long id) {
        return firstById[PartitionIds.table(id)] + PartitionIds.partition(id);
    }

    /** Returns whether any layout of a feed has put a log in a stream that passes the test. */
    boolean wasIn(Feed feed, IntPredicate streams, int log) {
        int table = tableOf(log);
        long slot = tables.get(table).slotOf(log - firstByIndex[table]);
        return feed.layouts().stream().anyMatch(layout -> streams.test(layout.streamOf(slot)));
    }

    private int tableOf(int log) {
        int table = 0;
        while (firstByIndex[table + 1] <= log) {
            table++;
        }
        return table;
    }
}
