package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.DroppedTables;
import braid.catalog.Keeping;
import braid.model.PartitionSet;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the shards' {@link FlushedStamps} current, at a cost only for the tables that have changed since the last question. */
public final class UnflushedTables implements Shards.Observer {
    private static final class Known {
        final FlushedStamps flushed;
        final Set<Integer> outdated = new HashSet<>();
        long lastStamp;

        Known(Shard shard, Catalog catalog) {
            this.flushed = new FlushedStamps(shard, catalog);
            this.lastStamp = shard.logs().lastStamp();
        }
    }

    private final Catalog catalog;
    private final Map<Shard, Known> byShard = new HashMap<>();

    public UnflushedTables(Catalog catalog, Shards shards) {
        this.catalog = catalog;
        catalog.onChange(DroppedTables.KIND, all -> byShard.clear());
        catalog.onChange(
                Keeping.KIND, table -> byShard.values().forEach(known -> known.outdated.add(Integer.parseInt(table))));
        shards.observe(this);
    }

    public FlushedStamps of(Shard shard) {
        Known known = byShard.computeIfAbsent(shard, first -> new Known(shard, catalog));
        shard.logs()
                .tablesChangedAfter(PartitionSet.ALL, known.lastStamp)
                .filter(table -> !known.flushed.isBehind(table))
                .forEach(known.outdated::add);
        known.lastStamp = shard.logs().lastStamp();
        known.outdated.forEach(known.flushed::review);
        known.outdated.clear();
        return known.flushed;
    }

    @Override
    public void onRegisters(Shard shard, List<Registers.Register> changed) {
        Known known = byShard.get(shard);
        if (known != null) {
            known.outdated.addAll(TableValues.tablesOf(changed));
        }
    }

    @Override
    public void onLeadership(Shard shard, boolean leading) {
        byShard.remove(shard);
    }

    @Override
    public void onRestored(Shard shard) {
        byShard.remove(shard);
    }

    @Override
    public void onRemoved(Shard shard) {
        byShard.remove(shard);
    }
}
