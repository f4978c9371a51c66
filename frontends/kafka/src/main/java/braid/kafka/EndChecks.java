package braid.kafka;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.ShardMap;
import braid.model.Stamps;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Confirms where a partition ends, from the {@link ShardEnds} of each of its shards. It sends nothing of its own. */
final class EndChecks {
    private static final long PAGE_PATIENCE_MICROS = 20_000;

    private record AwaitedStamp(long stamp, CompletableFuture<Boolean> read) {}

    private final List<AwaitedStamp> awaitedStamps = new ArrayList<>(0);
    private final Partition partition;
    private List<ShardEnds> shards = List.of();

    /** That by which the shards were found. */
    private ShardMap map = ShardMap.NONE;

    /** Whether shards that have ended still keep some of the partition's history. They are asked for no ends, and so report no trims. */
    private boolean hasEndedShards;

    /** Fetches share one wait for the same questions, so that a shard that does not answer collects none. */
    private List<CompletableFuture<Void>> awaited = List.of();

    private CompletableFuture<Void> allEnded = CompletableFuture.completedFuture(null);

    private long settledAsOf = Long.MIN_VALUE;
    private boolean holdsRecords;

    EndChecks(Partition partition) {
        this.partition = partition;
    }

    /** Returns whether the shards' counts include what was acknowledged before a moment. */
    boolean covers(long micros, boolean exact) {
        for (ShardEnds shard : shards()) {
            if (!shard.questions.covers(micros, exact)) {
                return false;
            }
        }
        return true;
    }

    /** Sees to it that each shard has been asked since a moment. Completes once all have answered or refused. */
    CompletableFuture<Void> askSince(long micros, boolean exact) {
        List<CompletableFuture<Void>> questions = shards().stream()
                .map(shard -> shard.questions.askSince(micros, exact))
                .toList();
        if (!questions.equals(awaited)) {
            awaited = questions;
            allEnded = CompletableFuture.allOf(questions.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(counted -> settle(micros));
            var unused = allEnded.thenRun(this::releaseRecords);
        }
        return allEnded;
    }

    /** Returns whether the end lies beyond each record that was acknowledged before a moment. */
    boolean isSettled(long micros) {
        return settledAsOf >= micros;
    }

    /** The sum of the counts is not enough for that: a shard that is behind can still put records before those of another. */
    private CompletableFuture<Void> settle(long micros) {
        long asOf = shards().stream()
                .mapToLong(shard -> shard.questions.confirmedAsOf())
                .min()
                .orElse(Long.MAX_VALUE);
        if (asOf < micros) {
            return CompletableFuture.completedFuture(null);
        }
        long stamp = shards().stream()
                .mapToLong(shard -> shard.lastStampOf(partition.stream))
                .max()
                .orElse(Stamps.NONE);
        return hasEndThrough(stamp).thenAccept(has -> settledAsOf = has ? Math.max(settledAsOf, asOf) : settledAsOf);
    }

    /** A live subscription is about to pass the stamp unasked. Otherwise the shards that are behind must close it. */
    private CompletableFuture<Boolean> hasEndThrough(long stamp) {
        if (partition.hasReadThrough(stamp) || shards().stream().allMatch(shard -> shard.hasCountedThrough(stamp))) {
            return CompletableFuture.completedFuture(true);
        }
        if (!partition.isFollowed()) {
            return countThrough(stamp);
        }
        CompletableFuture<Boolean> read = new CompletableFuture<>();
        awaitedStamps.add(new AwaitedStamp(stamp, read));
        return Futures.within(partition.cache.loop, PAGE_PATIENCE_MICROS, read, false)
                .thenCompose(has -> {
                    read.complete(has);
                    awaitedStamps.removeIf(each -> each.read.isDone());
                    return has ? read : countThrough(stamp);
                });
    }

    private CompletableFuture<Boolean> countThrough(long stamp) {
        return Futures.all(shards().stream()
                        .filter(shard -> !shard.hasCountedThrough(stamp))
                        .map(shard -> shard.askThrough(stamp).thenApply(ended -> shard.hasCountedThrough(stamp)))
                        .toList())
                .thenApply(counted -> !counted.contains(false));
    }

    /** Hears that a subscription has come further. A fetch may be going through the fillers, so those who wait are told later. */
    void onRead() {
        for (AwaitedStamp each : awaitedStamps) {
            if (partition.hasReadThrough(each.stamp)) {
                var unused = each.read.completeAsync(() -> true, partition.cache.loop);
            }
        }
    }

    /** Notes that a fetch has records which wait for the answers. If those are of no use, the refusal makes its consumer claim anew. */
    void holdRecords() {
        if (shards().stream().anyMatch(ShardEnds::isObsolete)) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "The feed was dropped, or a shard was recovered by force.");
        }
        holdsRecords = true;
    }

    private void releaseRecords() {
        if (holdsRecords) {
            holdsRecords = false;
            partition.wake();
        }
    }

    /** Returns whether a question has been unanswered for so long. */
    boolean isOverdue(long micros) {
        return shards().stream().anyMatch(shard -> shard.questions.isOverdue(micros));
    }

    boolean hasOneShard() {
        return shards().size() == 1 && !hasEndedShards;
    }

    /** Returns a number that changes when one of the shards may have trimmed. */
    long trimMark() {
        return shards().stream().mapToLong(ShardEnds::trimmedThrough).sum()
                + (hasEndedShards ? partition.cache.loop.nowMicros() : 0);
    }

    /** Raises the partition's end to what its shards have counted. */
    void onCounted() {
        partition.onEnd(shards().stream()
                .mapToLong(shard -> shard.changesOf(partition.stream))
                .sum());
    }

    List<ShardEnds> shards() {
        ShardMap present = partition.cache.broker.context.shardMap();
        if (!present.equals(map)) {
            map = present;
            shards = partition.cache.shardsOf(partition, present);
            Feed feed = partition.feed;
            hasEndedShards = feed.partitionsOfKafka(partition.stream, present).size() > shards.size();
            onCounted();
        }
        return shards;
    }
}
