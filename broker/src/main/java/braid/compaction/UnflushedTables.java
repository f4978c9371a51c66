package braid.compaction;

import braid.catalog.Catalog;
import braid.catalog.DroppedTables;
import braid.catalog.Keeping;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the shards' {@link FlushedStamps} current, at a cost only for the tables that have changed since the last question. */
public final class UnflushedTables implements Shards.Observer {
    /** A new leader may have thousands to look at. If that held up its loop, it would lose the lead to the next. */
    private static final int LOOKS_A_QUESTION = 1_024;

    private static final class Known {
        final FlushedStamps flushed;
        final BitSet outdated = new BitSet();
        long lastStamp = Stamps.NONE;

        Known(Shard shard, Catalog catalog) {
            this.flushed = new FlushedStamps(shard, catalog);
        }
    }

    private final Catalog catalog;
    private final Map<Shard, Known> byShard = new HashMap<>();

    public UnflushedTables(Catalog catalog, Shards shards) {
        this.catalog = catalog;
        catalog.onChange(
                DroppedTables.KIND,
                all -> byShard.values().forEach(known -> known.flushed.behind().forEach(known.outdated::set)));
        catalog.onChange(
                Keeping.KIND, table -> byShard.values().forEach(known -> known.outdated.set(Integer.parseInt(table))));
        shards.observe(this);
    }

    /** Returns null while it has not caught up with the changes. Each question brings it nearer. */
    public @Nullable FlushedStamps of(Shard shard) {
        Known known = byShard.computeIfAbsent(shard, first -> new Known(shard, catalog));
        shard.logs()
                .tablesChangedAfter(PartitionSet.ALL, known.lastStamp)
                .filter(known.flushed::mayFallBehind)
                .forEach(known.outdated::set);
        known.lastStamp = shard.logs().lastStamp();
        for (int table : known.outdated.stream().limit(LOOKS_A_QUESTION).toArray()) {
            known.flushed.review(table);
            known.outdated.clear(table);
        }
        return known.outdated.isEmpty() ? known.flushed : null;
    }

    @Override
    public void onRegisters(Shard shard, List<Registers.Register> changed) {
        Known known = byShard.get(shard);
        if (known != null) {
            TableValues.tablesOf(changed).forEach(known.outdated::set);
        }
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
