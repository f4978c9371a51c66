package braid.kafka;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Confirms where a partition ends, from the {@link ShardEnds} of each of its shards. It sends nothing of its own. */
final class EndChecks {
    private final Partition partition;
    private @Nullable List<ShardEnds> shards;

    /** Fetches share one wait for the same questions, so that a shard that does not answer collects none. */
    private List<CompletableFuture<Void>> awaited = List.of();

    private CompletableFuture<Void> allEnded = CompletableFuture.completedFuture(null);

    EndChecks(Partition partition) {
        this.partition = partition;
    }

    /** Returns whether the partition's end covers what was acknowledged before a moment. */
    boolean covers(long micros, boolean exact) {
        for (ShardEnds shard : shards()) {
            if (!shard.covers(micros, exact)) {
                return false;
            }
        }
        return true;
    }

    /** Sees to it that each shard has been asked since a moment. Completes once all have answered or refused. */
    CompletableFuture<Void> askSince(long micros, boolean exact) {
        List<CompletableFuture<Void>> questions =
                shards().stream().map(shard -> shard.askSince(micros, exact)).toList();
        if (!questions.equals(awaited)) {
            awaited = questions;
            allEnded = CompletableFuture.allOf(questions.toArray(CompletableFuture<?>[]::new));
        }
        return allEnded;
    }

    /** Returns whether a question has been unanswered for so long. */
    boolean isOverdue(long micros) {
        return shards().stream().anyMatch(shard -> shard.isOverdue(micros));
    }

    /** Returns a number that changes when one of the shards reports a trim. */
    long trimMark() {
        return shards().stream().mapToLong(ShardEnds::trimmedThrough).sum();
    }

    /** Raises the partition's end to what its shards have counted. */
    void onCounted() {
        partition.onEnd(shards().stream()
                .mapToLong(shard -> shard.changesOf(partition.stream))
                .sum());
    }

    private List<ShardEnds> shards() {
        List<ShardEnds> known = shards;
        if (known == null) {
            known = partition.cache.shardsOf(partition);
            shards = known;
            onCounted();
        }
        return known;
    }
}
