package braid.shard.move;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.ShardRange;
import braid.shard.Command;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashSet;
import java.util.Set;

/** Frees the memory that ended shards keep for live readers. A node may hold hundreds of them for the retention. */
final class EndedShards {
    /** Live readers have passed a shard's end after one round. */
    private static final long ROUND_MICROS = 5_000_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Shards shards;
    private Set<Integer> endedBefore = Set.of();

    EndedShards(Loop loop, Catalog catalog, Shards shards) {
        this.loop = loop;
        this.catalog = catalog;
        this.shards = shards;
    }

    void start() {
        loop.every(ROUND_MICROS, this::round);
    }

    private void round() {
        Set<Integer> ended = new HashSet<>();
        for (Shard shard : shards.all()) {
            ShardRange range = catalog.shardMap().range(shard.id());
            if (range != null && !range.isOpen() && ended.add(shard.id()) && endedBefore.contains(shard.id())) {
                release(shard);
            }
        }
        endedBefore = ended;
    }

    private void release(Shard shard) {
        if (shard.replica().isLeader()
                && shard.logs().lastStamp() > shard.logs().history().latest().openStart()) {
            Futures.whenDone(loop, shard.submit(new Command.Seal(true)), stamp -> {}, deposed -> {});
        }
        shard.logs().forgetDurable();
    }
}
