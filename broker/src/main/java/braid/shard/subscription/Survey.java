package braid.shard.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.partition.PartitionLogs;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Goes through some partitions' changes in one replica, on a worker as far as history has them and then in memory. */
record Survey(Loop loop, PartitionLogs logs, PartitionSet partitions, Consumer<Piece> use) {
    private static final int READ_BYTES = 512 << 10;

    CompletableFuture<Void> between(long after, long through) {
        long stored = Math.min(through, logs.history().durable().through());
        if (after >= through) {
            return completedFuture(null);
        } else if (after < stored) {
            return logs.history().survey(partitions, after, stored, use).thenCompose(done -> between(stored, through));
        }
        return logs.read(partitions, Position.endOf(after), through, READ_BYTES)
                .thenComposeAsync(
                        slice -> {
                            slice.pieces().forEach(use);
                            return between(slice.through(), through);
                        },
                        loop);
    }
}
