package braid.topic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.ChangedTables;
import braid.protocol.KafkaChecks.Ends;
import braid.protocol.KafkaChecks.FindChangedTables;
import braid.protocol.KafkaChecks.FindEnds;
import braid.protocol.KafkaChecks.LastChange;
import braid.protocol.KafkaChecks.StreamEnd;
import braid.shard.ExpiryCheck;
import braid.shard.Shard;
import braid.shard.ShardProtocol.ClosePast;
import braid.shard.Shards;
import braid.topic.TopicProtocol.ReadChangedTables;
import braid.topic.TopicProtocol.ReadEnds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Answers {@link FindEnds} and {@link FindChangedTables} for one shard. For the first it halves the shard's Kafka partitions, and passes over each half that has no news. */
final class ChangedEnds {
    private final Shards shards;
    private final SearchPacer steps;
    private final Shard shard;
    private final Feed feed;
    private final Layout first;
    private final long after;
    private final long through;
    private final long fromSlot;
    private final long toSlot;

    private ChangedEnds(Shards shards, SearchPacer steps, Feed feed, ShardRange slots, ReadEnds read) {
        this.shards = shards;
        this.steps = steps;
        this.shard = shards.led(read.shard());
        this.feed = feed;
        this.first = feed.layouts().get(0);
        this.after = read.after();
        this.through = shard.closedStamp();
        this.fromSlot = slots.from();
        this.toSlot = slots.to();
        shard.span().requireReaching(Stamps.NONE);
    }

    static void serve(NodeContext context, Shards shards) {
        AtomicLong highestGiven = new AtomicLong(Stamps.NONE);
        context.dispatcher().serve(FindEnds.class, (link, find) -> find(context, find, highestGiven));
        SearchPacer steps = new SearchPacer(context.loop(), context.catalog());
        shards.serve(
                ReadEnds.class,
                (shard, read) -> confirm(shard, read.exact())
                        .thenCompose(leading -> context.catalog().requireFeed(read.feed()))
                        .thenComposeAsync(
                                feed -> new ChangedEnds(shards, steps, feed, slotsOf(context, read.shard()), read)
                                        .count(),
                                context.loop()));
        context.dispatcher().serve(FindChangedTables.class, (link, find) -> findTables(context, find));
        shards.serve(
                ReadChangedTables.class,
                (shard, read) -> confirm(shard, read.exact())
                        .thenApplyAsync(leading -> tablesOf(shard, read.after()), context.loop()));
    }

    private static CompletableFuture<ChangedTables> findTables(NodeContext context, FindChangedTables find) {
        context.leaders().requireRoom();
        slotsOf(context, find.shard());
        int recoveries = context.catalog().recoveries().size();
        return context.leaders()
                .call(new ReadChangedTables(find.shard(), find.after(), find.exact()))
                .thenApply(found -> new ChangedTables(found.changed(), found.stamp(), found.trims(), recoveries));
    }

    private static ChangedTables tablesOf(Shard shard, long after) {
        shard.span().requireReaching(Stamps.NONE);
        List<LastChange> changed = shard.logs().lastStampsAfter(PartitionSet.ALL, after).entrySet().stream()
                .map(each -> new LastChange(each.getKey(), each.getValue()))
                .toList();
        return new ChangedTables(changed, shard.closedStamp(), ExpiryCheck.trimsOf(shard), 0);
    }

    private static CompletableFuture<?> confirm(Shard shard, boolean exact) {
        return exact ? shard.close(Stamps.NONE) : requireLeadership(shard);
    }

    private static ShardRange slotsOf(NodeContext context, int shard) {
        ShardRange slots = context.catalog().shardMap().range(shard);
        if (slots == null) {
            throw new BraidException(ErrorCode.MOVED, "Shard " + shard + " has no partitions.");
        }
        return slots;
    }

    /** A leader that is deposed unawares would give an old end. This costs no log entry. */
    private static CompletableFuture<Void> requireLeadership(Shard shard) {
        return shard.replica().confirmLeadership().thenAccept(leads -> {
            if (!leads) {
                throw new BraidException(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has another leader.");
            }
        });
    }

    /** As for any offset, the recoveries are counted before the changes. */
    private static CompletableFuture<Ends> find(NodeContext context, FindEnds find, AtomicLong highestGiven) {
        context.leaders().requireRoom();
        return context.catalog().requireFeed(find.feed()).thenCompose(feed -> {
            if (!feed.prefixes().isEmpty() || find.shard() < 0) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND,
                        "'%s' has no Kafka partition in shard %d.".formatted(feed.name(), find.shard()));
            }
            slotsOf(context, find.shard());
            int recoveries = context.catalog().recoveries().size();
            long through = Math.min(find.through(), highestGiven.get());
            CompletableFuture<?> closed = through > Stamps.NONE
                    ? context.leaders().call(new ClosePast(find.shard(), through - 1))
                    : completedFuture(null);
            return closed.thenCompose(done ->
                            context.leaders().call(new ReadEnds(find.shard(), find.feed(), find.after(), find.exact())))
                    .thenApply(ends -> {
                        highestGiven.accumulateAndGet(ends.stamp(), Math::max);
                        return new Ends(ends.stamp(), ends.changed(), ends.trimmedThrough(), recoveries);
                    });
        });
    }

    private CompletableFuture<Ends> count() {

        TableStamps trims = ExpiryCheck.trimsOf(shard);
        long trimmed =
                feed.tables().stream().mapToLong(table -> trims.of(table.id())).sum();
        return searchAll().thenApply(changed -> new Ends(through, changed, trimmed, 0));
    }

    /** A pinned table may have gained partitions of which this node has not heard. */
    private CompletableFuture<List<StreamEnd>> searchAll() {
        if (!feed.isPinned()) {
            return searchInTurn(first.streamOf(fromSlot), first.streamOf(toSlot - 1));
        }
        long[] own = feed.tables().get(0).partitionsIn(fromSlot, toSlot).bounds();
        return own.length == 0
                ? completedFuture(List.of())
                : searchInTurn(PartitionIds.partition(own[0]), PartitionIds.partition(own[1] - 1));
    }

    /** In a first layout, each stream has the one range of its own number. */
    private PartitionSet partitionsOf(int lowest, int highest) {
        if (feed.isPinned()) {
            return PartitionSet.range(PartitionIds.of(feed.id(), lowest), PartitionIds.of(feed.id(), highest + 1));
        }
        long from = Math.max(fromSlot, first.starts()[lowest]);
        long to = Math.min(toSlot, first.endOf(highest, feed.shards()));
        return PartitionSet.union(feed.tables().stream()
                .map(table -> table.partitionsIn(from, to))
                .toList());
    }

    private CompletableFuture<List<StreamEnd>> searchInTurn(int lowest, int highest) {
        return steps.inTurn(
                feed.id(),
                () -> shard.equals(shards.get(shard.id()))
                        ? search(lowest, highest)
                        : Futures.refused(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has left this node."));
    }

    private CompletableFuture<List<StreamEnd>> search(int lowest, int highest) {
        PartitionSet partitions = partitionsOf(lowest, highest);
        if (!shard.logs().hasChangedAfter(partitions, after)) {
            return completedFuture(List.of());
        }
        if (lowest == highest) {
            long last = Math.min(
                    through,
                    shard.logs().lastStampsAfter(partitions, after).values().stream()
                            .reduce(after, Math::max));
            return shard.logs()
                    .countThrough(partitions, through)
                    .thenApply(count -> List.of(new StreamEnd(lowest, count, last)));
        }
        int middle = (lowest + highest) >>> 1;
        return searchInTurn(lowest, middle)
                .thenCombine(
                        searchInTurn(middle + 1, highest),
                        (lower, upper) ->
                                Stream.concat(lower.stream(), upper.stream()).toList());
    }
}
