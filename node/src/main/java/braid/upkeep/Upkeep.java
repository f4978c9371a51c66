package braid.upkeep;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.partition.Storage;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.wire.Bytes;
import java.util.concurrent.CompletableFuture;

/** Looks after the history files of this node's shards. */
public final class Upkeep implements Shards.Fetcher {
    public Upkeep(NodeContext context, Storage storage) {}

    public void start(Shards shards) {}

    @Override
    public CompletableFuture<Void> fetch(Shard shard, Bytes logsState, int fromNode) {
        return Futures.refused(ErrorCode.UNAVAILABLE, "Copying history is not built yet.");
    }
}
