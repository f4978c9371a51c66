package braid.shard;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.host.Loop;
import braid.link.Futures;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Deletes the history files that no replica owns, and that retention would therefore never reach. A node has such files
 * if it has lost its journal, or has crashed while it removed a replica.
 */
final class StrayHistory {
    private static final long RETRY_MICROS = 1_000_000;

    private final Loop loop;
    private final Catalog catalog;
    private final int self;
    private final Shards shards;
    private final Set<Integer> ownerless = new TreeSet<>();

    StrayHistory(Loop loop, Catalog catalog, int self, Shards shards) {
        this.loop = loop;
        this.catalog = catalog;
        this.self = self;
        this.shards = shards;
    }

    /** Call it once the journal has been replayed. Blocks. */
    void start() throws IOException {
        ownerless.addAll(shards.storage.shardsWithFiles());
        deleteWhere(shards.replicas().removedShards()::contains);
    }

    /** A new replica of a shard that is still this node's takes the files over, and need not copy them again. */
    private void deleteWhere(Predicate<Integer> isGone) {
        ownerless.removeIf(shard -> shards.get(shard) != null);
        for (int shard : ownerless.stream().filter(isGone).toList()) {
            ownerless.remove(shard);
            shards.storage.open(shard, null).delete();
        }
        if (!ownerless.isEmpty()) {
            loop.schedule(RETRY_MICROS, this::askTheCatalog);
        }
    }

    private void askTheCatalog() {
        Futures.whenDone(
                loop,
                catalog.refresh(),
                fresh -> deleteWhere(this::hasMovedAway),
                refusal -> loop.schedule(RETRY_MICROS, this::askTheCatalog));
    }

    private boolean hasMovedAway(int shard) {
        Schema.Holding holding = catalog.get(Schema.HOLDING, shard);
        return holding != null && !holding.nodes().contains(self);
    }
}
