package braid.monitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Holding;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.Words;
import braid.peer.Leaders;
import braid.protocol.MonitorProtocol.Readiness;
import braid.replication.Replica;
import braid.shard.Shard;
import braid.shard.ShardProtocol.ReadClosedStamp;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Says whether this node has caught up: each of its replicas is trusted, has its history, is in touch with a majority,
 * and has all that its leader had committed a moment ago. Trust alone would not do, as a replica keeps it through a long pause.
 *
 * <p>A node that waits for a new cluster to form counts as ready, since an orchestrator waits for that before the founding. It must have
 * heard from all founders, or a member on a new disk would pass for one, and a rollout would go on to the next.
 */
final class ReadinessCheck {
    /** A majority commits without the third replica, which may be this far behind and still be well. */
    private static final long GRACE_MICROS = 500_000;

    /** An empty node finds a living cluster well within this time, and is then judged as a member of it. */
    private static final long FORMING_AFTER_MICROS = 5_000_000;

    private static final String BEHIND = "Still catching up on ";
    private static final String LACKS_HISTORY = "Still checking or repairing the history of ";
    private static final String HELD = "Waiting for the record of a restore of ";
    private static final String OUT_OF_TOUCH = "Not in touch with a majority of ";

    private final Loop loop;
    private final Leaders leaders;
    private final int self;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Supplier<@Nullable String> unformed;
    private final long startedAt;

    /** {@code unformed} says what a new cluster waits for, and gives null for any other. */
    ReadinessCheck(
            Loop loop,
            Leaders leaders,
            int self,
            Shards shards,
            CatalogCopy catalog,
            Supplier<@Nullable String> unformed) {
        this.loop = loop;
        this.leaders = leaders;
        this.self = self;
        this.shards = shards;
        this.catalog = catalog;
        this.unformed = unformed;
        this.startedAt = loop.nowMicros();
    }

    CompletableFuture<Readiness> run() {
        String waitingFor = unformed.get();
        if (waitingFor != null && loop.nowMicros() - startedAt >= FORMING_AFTER_MICROS) {
            return completedFuture(new Readiness(List.of(), waitingFor));
        }
        if (!catalog.charter().formed() || catalog.member(self) == null) {
            return completedFuture(new Readiness(List.of("This node is not part of a formed cluster yet.")));
        }
        Map<String, List<Integer>> shardsByTrouble = new TreeMap<>();
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        for (Holding holding : catalog.holdings()) {
            if (holding.replicas().contains(self)) {
                checks.add(troubleOf(holding.shard())
                        .thenAccept(trouble -> shardsByTrouble
                                .computeIfAbsent(trouble, key -> new ArrayList<>())
                                .add(holding.shard())));
            }
        }
        return Futures.all(checks).thenApply(done -> {
            List<String> reasons = new ArrayList<>();
            shardsByTrouble.remove("");
            shardsByTrouble.forEach((trouble, which) -> reasons.add(trouble + Words.shards(which) + "."));
            if (shards.replicas().isDiskFull()) {
                reasons.add("The disk is full.");
            } else if (shards.replicas().isDiskHung()) {
                reasons.add("The disk has not finished a write for seconds.");
            }
            return new Readiness(reasons);
        });
    }

    private CompletableFuture<String> troubleOf(int id) {
        Shard shard = shards.get(id);
        if (shard == null || !shard.replica().isTrusted()) {
            return completedFuture(BEHIND);
        }
        Replica replica = shard.replica();
        if (!replica.isInTouch() || replica.leader() == Replica.NO_LEADER) {
            return completedFuture(OUT_OF_TOUCH);
        }
        if (shard.isHeld()) {
            return completedFuture(HELD);
        }
        // An only copy has no repair to wait for.
        if ((!shard.logs().history().isWhole() || shards.hasDamage(shard))
                && replica.members().voters().size() > 1) {
            return completedFuture(LACKS_HISTORY);
        }
        if (replica.leader() == self) {
            return completedFuture("");
        }
        CompletableFuture<String> trouble = new CompletableFuture<>();
        Futures.whenDone(
                loop,
                leaders.callOnce(new ReadClosedStamp(id)),
                closed -> loop.schedule(
                        replica.lastStamp() >= closed.stamp() ? 0 : GRACE_MICROS,
                        () -> trouble.complete(replica.lastStamp() >= closed.stamp() ? "" : BEHIND)),
                refusal -> trouble.complete(OUT_OF_TOUCH));
        return trouble;
    }
}
