package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Moment;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.peer.ToShard;
import braid.shard.DateCheck;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Close;
import braid.shard.ShardProtocol.FirstChange;
import braid.shard.ShardProtocol.NewestChange;
import braid.shard.ShardProtocol.ReadClock;
import braid.shard.ShardProtocol.Redate;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: if stamps are far ahead of every clock, records that they lead them from now on. That dates every
 * later stamp, so it waits until each shard takes part. One that is out of reach may have right clocks, and be saving changes.
 */
final class Redater {
    private static final Logger LOG = LoggerFactory.getLogger(Redater.class);
    /** Clocks that have gone back further have lost their setting, and stamps would not have the range for many such leads. */
    private static final long MOST_LEAD_MILLIS = Duration.ofDays(20 * 365).toMillis();

    private final NodeContext context;
    private final Editor editor;
    private CompletableFuture<Done> running = completedFuture(new Done());

    Redater(NodeContext context, Editor editor) {
        this.context = context;
        this.editor = editor;
    }

    void start(Shards shards) {
        shards.serve(FirstChange.class, Redater::firstChange);
        shards.serve(NewestChange.class, Redater::newestChange);
        shards.serve(Redate.class, (shard, request) -> {
            if (running.isDone()) {
                running = redate(request.stamp());
            }
            return running.copy();
        });
    }

    /** All shards are closed first. A leader that has not heard of the shift then finds its stamps ahead, and asks. */
    private CompletableFuture<Done> redate(long stamp) {
        if (!needsShift(stamp, 0)) {
            return completedFuture(new Done());
        }
        return mostAheadMillis()
                .thenCompose(ahead -> !needsShift(stamp, ahead)
                        ? completedFuture(new Done())
                        : closeAll().thenCompose(highest -> shift(highest, ahead)));
    }

    private CompletableFuture<Long> closeAll() {
        return askAll(shard -> new Close(shard, Stamps.NONE))
                .thenApply(Collections::max)
                .thenCompose(
                        highest -> askAll(shard -> new Close(shard, highest)).thenApply(closed -> highest));
    }

    private CompletableFuture<Done> shift(long highest, long aheadMillis) {
        Dates dates = context.catalog().dates();
        long lead = leadOf(highest, aheadMillis);
        return firstTaken(dates, Stamps.toMillis(highest) - lead, highest)
                .thenCombine(
                        idleMillis(highest),
                        (taken, idle) -> new Dates.Shift(
                                highest, lead, taken, idle, context.catalog().epoch()))
                .thenCompose(shift -> editor.edit(draft -> {
                    // The clocks may have been set right meanwhile.
                    boolean holds = leadOf(highest, aheadMillis) > lead - DateCheck.LEAST_LEAD_MILLIS;
                    if (holds
                            && needsShift(highest, aheadMillis)
                            && dates.equals(context.catalog().dates())) {
                        LOG.warn(
                                "All clocks have gone back. From now on stamps lead them by {}",
                                Duration.ofMillis(lead));
                        draft.put(Schema.DATES, "", dates.with(shift));
                    }
                }));
    }

    /** Returns the first time after this one that a change may have. */
    private CompletableFuture<Long> firstTaken(Dates dates, long afterMillis, long highest) {
        return Futures.all(dates.mayHaveChangesAfter(afterMillis, highest).stream()
                        .map(span -> askAll(shard -> new FirstChange(shard, span.after()))
                                .thenApply(Collections::min)
                                .thenApply(first -> first <= span.through() ? dates.millisOf(first) : Long.MAX_VALUE))
                        .toList())
                .thenApply(firsts -> firsts.stream().reduce(Long.MAX_VALUE, Math::min));
    }

    /** Only the last trimmed change is known, so any stamp before it may have had one too. */
    private static CompletableFuture<Stamped> firstChange(Shard shard, FirstChange request) {
        return shard.logs()
                .firstStampReaching(PartitionSet.ALL, request.after(), new Moment(Long.MIN_VALUE, Stamps.NONE))
                .thenCompose(kept -> shard.logs()
                        .earliest(PartitionSet.ALL)
                        .thenApply(trimmed ->
                                trimmed > request.after() ? request.after() + 1 : kept.orElse(Long.MAX_VALUE)))
                .thenApply(Stamped::new);
    }

    private CompletableFuture<Long> idleMillis(long highest) {
        return askAll(shard -> new NewestChange(shard, highest))
                .thenApply(lasts -> Math.max(0, Stamps.toMillis(highest) - Stamps.toMillis(Collections.max(lasts))));
    }

    private static CompletableFuture<Stamped> newestChange(Shard shard, NewestChange request) {
        if (shard.closedStamp() < request.closed()) {
            throw new BraidException(ErrorCode.NOT_LEADER, "Shard " + shard.id() + " has a newer leader.", 10);
        }
        return completedFuture(new Stamped(shard.logs().lastStamp()));
    }

    private CompletableFuture<List<Long>> askAll(IntFunction<ToShard<Stamped>> request) {
        return Futures.all(IntStream.range(0, context.catalog().shards())
                .mapToObj(shard -> context.leaders().call(request.apply(shard)).thenApply(Stamped::stamp))
                .toList());
    }

    private boolean needsShift(long stamp, long aheadMillis) {
        long lead = leadOf(stamp, aheadMillis);
        return lead - context.catalog().dates().leadMillis() >= DateCheck.LEAST_LEAD_MILLIS && lead <= MOST_LEAD_MILLIS;
    }

    private long leadOf(long stamp, long aheadMillis) {
        return Stamps.toMillis(stamp) - (context.loop().wallMicros() / 1000 + aheadMillis);
    }

    /** Returns by how much the latest of the nodes' clocks is ahead of this one. Fails unless most replicas of each shard answer. */
    private CompletableFuture<Long> mostAheadMillis() {
        Map<Integer, Long> aheadMillis = new HashMap<>();
        return Futures.all(context.catalog().members().stream()
                        .map(member -> context.peers()
                                .call(member.node(), new ReadClock())
                                .thenAccept(read -> aheadMillis.put(
                                        member.node(),
                                        (read.wallMicros() - context.loop().wallMicros()) / 1000))
                                .exceptionally(silent -> null))
                        .toList())
                .thenApply(asked -> {
                    for (int shard = 0; shard < context.catalog().shards(); shard++) {
                        List<Integer> replicas = context.catalog().replicasOf(shard);
                        if (replicas.stream().filter(aheadMillis::containsKey).count() * 2 <= replicas.size()) {
                            throw new BraidException(
                                    ErrorCode.UNAVAILABLE, "Too few clocks of shard " + shard + " can be read.");
                        }
                    }
                    return aheadMillis.values().stream().reduce(0L, Math::max);
                });
    }
}
