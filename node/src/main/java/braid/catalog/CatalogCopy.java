package braid.catalog;

import braid.config.NodeConfig;
import braid.host.Host;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The copy of the catalog that a node keeps on its disk. */
public final class CatalogCopy implements Catalog {
    public CatalogCopy(Host host, NodeConfig config) throws IOException {}

    @Override
    public long cluster() {
        return 0;
    }

    @Override
    public int shards() {
        return 0;
    }

    @Override
    public int nodes() {
        return 0;
    }

    @Override
    public List<Integer> replicasOf(int shard) {
        return List.of();
    }

    @Override
    public @Nullable String addressOf(int node) {
        return null;
    }

    @Override
    public @Nullable Feed feed(int id) {
        return null;
    }

    @Override
    public @Nullable Feed feed(String name) {
        return null;
    }

    @Override
    public List<Recovery> recoveries() {
        return List.of();
    }

    @Override
    public void onChange(Runnable listener) {}

    @Override
    public CompletableFuture<Void> refresh() {
        return Futures.refused(ErrorCode.UNAVAILABLE, "The catalog is not built yet.");
    }
}
