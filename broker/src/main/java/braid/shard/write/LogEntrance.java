package braid.shard.write;

import braid.catalog.Catalog;
import braid.model.BraidException;
import braid.protocol.LeaderTime;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command;
import braid.shard.Shard;
import braid.shard.loss.LossJudge;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The check that every batch of changes passes on a shard's leader, at the moment when it gets its place in the log. */
public final class LogEntrance {
    private LogEntrance() {}

    /** Commits a command that saves one batch, if that passes. */
    public static CompletableFuture<Long> submit(Shard shard, Catalog catalog, Batch batch, Command command) {
        BraidException refusal = refusalOf(shard, catalog, batch, shard.tenure().now());
        return refusal == null ? shard.submit(command) : CompletableFuture.failedFuture(refusal);
    }

    static @Nullable BraidException refusalOf(Shard shard, Catalog catalog, Batch batch, LeaderTime now) {
        if (LeaderStopwatch.hasPassed(batch.deadline(), now)) {
            return LeaderStopwatch.tooLate(shard.id());
        }
        return LossJudge.refusalOf(batch, shard, catalog);
    }
}
