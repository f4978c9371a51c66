package braid.topic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.SlotShards;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.Leaders;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Count;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Counts the changes of one stream of a feed's first layout, in the shards of one map. A shard's counts go on from its predecessors'. */
record StreamCounts(Leaders leaders, ShardMap map, Feed feed, int stream) {
    SortedMap<Integer, PartitionSet> partitionsIn(SlotShards shards) {
        return feed.partitionsOfKafka(stream, shards);
    }

    /** Puts a question to each of some shards that has any of the stream's partitions. */
    CompletableFuture<LongStream> each(
            SlotShards shards, BiFunction<Integer, PartitionSet, CompletableFuture<Long>> ask) {
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        partitionsIn(shards).forEach((shard, set) -> answers.add(ask.apply(shard, set)));
        return Futures.all(answers).thenApply(all -> all.stream().mapToLong(Long::longValue));
    }

    CompletableFuture<Long> through(long stamp) {
        return through(stamp, map.at(stamp));
    }

    /** Counts up to a stamp as some shards see it. */
    CompletableFuture<Long> through(long stamp, SlotShards shards) {
        return each(shards, (shard, set) -> ask(new Count(shard, set, stamp)))
                .thenApply(LongStream::sum)
                .exceptionallyCompose(StreamCounts::retryIfTrimmed);
    }

    /** Counts each shard's own changes up to stamps of its own, and those of retired shards. */
    CompletableFuture<Long> ownThrough(IntFunction<TableStamps> stampsOfShard) {
        return each(map, (shard, set) -> {
                    ShardRange range = rangeOf(shard);
                    TableStamps stamps = stampsOfShard.apply(shard);
                    LongPredicate hasOwn =
                            stamp -> stamp != Stamps.NONE && (stamp > range.since() || map.standsIn(shard, stamp));
                    // The predecessors know where they ended, which takes no read of a log.
                    CompletableFuture<LongStream> inherited = each(
                            predecessorsOf(shard),
                            (ended, part) -> sum(
                                    ended,
                                    part,
                                    stamps,
                                    hasOwn,
                                    stamp -> rangeOf(ended).until()));
                    return sum(shard, set, stamps, hasOwn, stamp -> Math.min(stamp, range.until()))
                            .thenCombine(inherited, (all, earlier) -> all - earlier.sum());
                })
                .thenApply(LongStream::sum)
                .exceptionallyCompose(StreamCounts::retryIfTrimmed);
    }

    CompletableFuture<Long> ask(Count request) {
        return leaders.call(request)
                .thenCompose(counted -> counted.stamp() == request.stamp()
                        ? completedFuture(counted.changes())
                        : leaders.call(new Close(request.shard(), request.stamp()))
                                .thenCompose(closed -> ask(request)));
    }

    /** Returns some shards, but only for the slots from one up to another. */
    static SlotShards only(long fromSlot, long toSlot, SlotShards shards) {
        return (from, to, visitor) -> shards.forEachIn(Math.max(from, fromSlot), Math.min(to, toSlot), visitor);
    }

    /** A step of a search that has just been trimmed says nothing about the offset that is looked for. */
    static <T> CompletableFuture<T> retryIfTrimmed(Throwable failure) {
        return Futures.isRefusal(failure, ErrorCode.CURSOR_EXPIRED)
                ? Futures.refused(ErrorCode.BUSY, "History was trimmed while an offset was looked for.")
                : CompletableFuture.failedFuture(failure);
    }

    private CompletableFuture<Long> sum(
            int shard, PartitionSet set, TableStamps stamps, LongPredicate isWanted, LongUnaryOperator through) {
        return stamps.split(set).entrySet().stream()
                .filter(part -> isWanted.test(part.getKey()))
                .map(part -> ask(new Count(shard, part.getValue(), through.applyAsLong(part.getKey()))))
                .reduce(completedFuture(0L), (some, more) -> some.thenCombine(more, Long::sum));
    }

    /** Returns the shards that passed slots straight to one, each with those slots. */
    private SlotShards predecessorsOf(int heir) {
        return (from, to, visitor) -> map.before(heir)
                .forEach(ended -> map.after(ended.shard())
                        .forEachIn(Math.max(from, ended.from()), Math.min(to, ended.to()), (next, first, end) -> {
                            if (next == heir) {
                                visitor.accept(ended.shard(), first, end);
                            }
                        }));
    }

    private ShardRange rangeOf(int shard) {
        return requireNonNull(map.range(shard));
    }
}
