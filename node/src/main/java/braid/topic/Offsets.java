package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Offset;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.Count;
import braid.shard.ShardProtocol.Counted;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.Stamped;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.LongStream;

/**
 * The offsets of one stream of a feed's first layout. The offset at the end of a stamp is the sum of the partitions'
 * sequence numbers there, so offsets are dense, the same on every node, and stored nowhere.
 */
final class Offsets {
    /** Skipping this many changes costs a reader less than another step of the search. */
    private static final long NEAR_CHANGES = 500;

    private static final long FIRST_STRIDE = Stamps.ofMillis(250);

    private final Leaders leaders;
    private final SortedMap<Integer, PartitionSet> partitions;

    private Offsets(Leaders leaders, Feed feed, int stream) {
        if (!feed.prefixes().isEmpty()
                || stream < 0
                || stream >= feed.layouts().get(0).streams()) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "'%s' has no Kafka partition %d.".formatted(feed.name(), stream));
        }
        this.leaders = leaders;
        this.partitions = feed.partitionsOf(stream, feed.layouts().get(0));
    }

    static CompletableFuture<Offset> find(NodeContext context, FindOffset request) {
        return context.catalog().requireFeed(request.feed()).thenCompose(feed -> {
            Offsets offsets = new Offsets(context.leaders(), feed, request.stream());
            return switch (request.goal()) {
                case EARLIEST -> offsets.earliest();
                case LATEST -> offsets.latest();
                case RECENT -> offsets.recent();
                case TIME -> offsets.within((first, last) -> offsets.atTime(request.given(), first, last));
                case OFFSET -> offsets.within((first, last) -> offsets.near(request.given(), first, last));
            };
        });
    }

    private CompletableFuture<Offset> earliest() {
        return atHighest((shard, set) -> leaders.call(new Earliest(shard, set)));
    }

    /** Counting closes every shard at the highest stamp, so a later write sorts after it whatever its clock. */
    private CompletableFuture<Offset> latest() {
        return atHighest((shard, set) -> leaders.call(new Close(shard, Stamps.NONE)));
    }

    private CompletableFuture<Offset> recent() {
        return each((shard, set) ->
                        leaders.call(new Count(shard, set, Long.MAX_VALUE)).thenApply(Counted::changes))
                .thenApply(counts -> new Offset(counts.sum(), Stamps.NONE));
    }

    private CompletableFuture<Offset> within(BiFunction<Offset, Offset, CompletableFuture<Offset>> search) {
        return earliest().thenCompose(first -> latest().thenCompose(last -> search.apply(first, last)));
    }

    private CompletableFuture<Offset> atTime(long millis, Offset first, Offset last) {
        long stamp = Math.max(first.stamp(), Math.min(Stamps.ofMillis(millis) - 1, last.stamp()));
        return at(stamp).thenApply(found -> found.offset() < last.offset() ? found : new Offset(Offset.NONE, stamp));
    }

    private CompletableFuture<Offset> near(long offset, Offset first, Offset last) {
        if (offset < first.offset()) {
            return Futures.refused(
                    ErrorCode.CURSOR_EXPIRED,
                    "Offset %d has passed retention; the oldest kept is %d.".formatted(offset, first.offset()));
        }
        return offset >= last.offset() ? completedFuture(last) : search(offset, first, last, FIRST_STRIDE);
    }

    /** Steps back in growing strides, since most readers are near the end, and then halves. */
    private CompletableFuture<Offset> search(long offset, Offset below, Offset above, long stride) {
        long width = above.stamp() - below.stamp();
        if (offset - below.offset() <= NEAR_CHANGES || width <= 1) {
            return completedFuture(below);
        }
        long step = Math.min(stride, width / 2);
        return at(above.stamp() - step)
                .thenCompose(probe -> probe.offset() <= offset
                        ? search(offset, probe, above, step)
                        : search(offset, below, probe, Math.min(step, Long.MAX_VALUE / 4) * 4));
    }

    private CompletableFuture<Offset> atHighest(BiFunction<Integer, PartitionSet, CompletableFuture<Stamped>> ask) {
        return each((shard, set) -> ask.apply(shard, set).thenApply(Stamped::stamp))
                .thenCompose(stamps -> at(stamps.max().orElse(Stamps.NONE)));
    }

    private CompletableFuture<Offset> at(long stamp) {
        return each((shard, set) -> count(new Count(shard, set, stamp)))
                .thenApply(counts -> new Offset(counts.sum(), stamp))
                .exceptionallyCompose(Offsets::retryIfTrimmed);
    }

    private CompletableFuture<Long> count(Count request) {
        return leaders.call(request)
                .thenCompose(counted -> counted.stamp() == request.stamp()
                        ? completedFuture(counted.changes())
                        : leaders.call(new Close(request.shard(), request.stamp()))
                                .thenCompose(closed -> count(request)));
    }

    /** A step of a search that has just been trimmed says nothing about the offset that is looked for. */
    private static CompletableFuture<Offset> retryIfTrimmed(Throwable failure) {
        return Futures.cause(failure) instanceof BraidException refusal && refusal.code() == ErrorCode.CURSOR_EXPIRED
                ? Futures.refused(ErrorCode.BUSY, "History was trimmed while an offset was looked for.")
                : CompletableFuture.failedFuture(failure);
    }

    private CompletableFuture<LongStream> each(BiFunction<Integer, PartitionSet, CompletableFuture<Long>> ask) {
        List<CompletableFuture<Long>> answers = new ArrayList<>();
        partitions.forEach((shard, set) -> answers.add(ask.apply(shard, set)));
        return Futures.all(answers).thenApply(all -> all.stream().mapToLong(Long::longValue));
    }
}
