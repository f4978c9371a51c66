package braid.placement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Holding;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.ControlProtocol.Leaving;
import braid.peer.NodeContext;
import braid.raft.FollowerView;
import braid.replication.Replica;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Passes on the leadership of shards: to the preferred node when it is fit, and to any fit one if this one is slow or stops. */
public final class LeaderHandover {
    /** A follower that is this close catches up within the transfer, so writes hardly wait. */
    private static final long CLOSE_ENTRIES = 16;

    /** A node that has just started gets a moment to warm up before it leads again. */
    private static final int STEADY_TICKS = 2;

    /** A slow leader's own handover may be stuck in its queues. Its followers then give it up, a few times at most. */
    private static final Set<Integer> DESERTING_TICKS = Set.of(4, 5, 8, 9);

    /** A node that still copies some shards has no disk or time to spare for leading others. This outlasts a tick. */
    private static final long COPYING_MICROS = 400_000;

    /** In a smaller cluster a proxy has too few leaders to serve for that to be worth a handover. */
    private static final int NODES_WITH_BUSY_PROXIES = 24;

    private static final long LEAVING_MICROS = 10_000_000;
    private static final long LEAVE_LIMIT_MICROS = 3_000_000;
    /** Outlasts the wait for a silent voter, and the commits that mark it absent. */
    private static final long ROLL_LIMIT_MICROS = 7_000_000;

    private static final long LEAVE_STEP_MICROS = 20_000;

    /** The last successor may still need this node's vote, and writers find the successors before they lose this node as their proxy. */
    private static final long SETTLE_MICROS = 250_000;

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Map<Integer, Integer> ticksFit = new HashMap<>();
    private final Map<Integer, Integer> ticksUnderSlowLeader = new HashMap<>();
    private final Map<Integer, Long> copyingUntil = new HashMap<>();
    private final Map<Integer, Long> leavingUntil = new HashMap<>();
    private boolean leaving;
    private int unansweredPeers;

    public LeaderHandover(NodeContext context, Replicas replicas, CatalogCopy catalog) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
        context.dispatcher().serve(Leaving.class, (link, message) -> {
            leavingUntil.put(link.node(), context.loop().nowMicros() + LEAVING_MICROS);
            replicas.onStopping(link.node());
            link.onClosed(reason -> leavingUntil.remove(link.node()));
            return completedFuture(new Done());
        });
    }

    /** Called every tick for each replica. */
    public void prefer(ReplicaStatus replica) {
        int shard = replica.shard();
        Holding holding = catalog.holding(shard);
        desertIfSlow(replica);
        for (FollowerView follower : replica.followers()) {
            if ((!follower.trusted() || follower.behind()) && replica.members().isVoter(follower.node())) {
                copyingUntil.put(follower.node(), context.loop().nowMicros() + COPYING_MICROS);
            }
        }
        if (leaving || catalog.isAvoided(context.self())) {
            passOn(replica);
            return;
        }
        int successor = holding == null ? Replica.NO_LEADER : successorFor(replica, holding);
        if (!isFit(replica, successor) || isCopying(successor)) {
            ticksFit.remove(shard);
        } else if (ticksFit.merge(shard, 1, Integer::sum) >= STEADY_TICKS) {
            ticksFit.remove(shard);
            replicas.transferLeadership(shard, successor);
        }
    }

    /** Proxies are third replicas, and stay proxies if they are elected. So they give way to the second while the first is away. */
    private int successorFor(ReplicaStatus replica, Holding holding) {
        int preferred = preferredFor(holding);
        List<Integer> nodes = catalog.replicasOf(replica.shard());
        boolean givesWay = catalog.nodes() >= NODES_WITH_BUSY_PROXIES
                && !holding.isMoving()
                && nodes.indexOf(context.self()) == 2
                && replica.followers().stream().anyMatch(each -> each.node() == preferred && !each.reachable())
                && context.rounds().load().proxyMicros() > 0
                && !catalog.isAvoided(nodes.get(1));
        return givesWay ? nodes.get(1) : preferred;
    }

    /** Completes once this node leads nothing that another could, and its shards know which neighbours are there, or after a few seconds. */
    public CompletableFuture<Void> leave() {
        leaving = true;
        replicas.onStopping(context.self());
        replicas.shards().stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream())
                .distinct()
                .forEach(this::tellOfLeaving);
        CompletableFuture<Void> left = new CompletableFuture<>();
        passAllOn(context.loop().nowMicros(), left);
        return left;
    }

    /** A peer that has only just fallen silent still seems to be there. So each must answer, or come into doubt. */
    private void tellOfLeaving(int peer) {
        unansweredPeers++;
        Futures.whenDone(
                context.loop(),
                context.peers().call(peer, new Leaving()),
                done -> unansweredPeers--,
                lost -> unansweredPeers--);
    }

    private void passAllOn(long since, CompletableFuture<Void> left) {
        boolean leads = false;
        for (int shard : replicas.shards()) {
            ReplicaStatus replica = requireNonNull(replicas.status(shard));
            leads |= replica.survivesLossOf(context.self());
            passOn(replica);
        }
        long waited = context.loop().nowMicros() - since;
        if (((leads || unansweredPeers > 0) && waited < LEAVE_LIMIT_MICROS)
                || (replicas.hasOutdatedRoll() && waited < ROLL_LIMIT_MICROS)) {
            context.loop().schedule(LEAVE_STEP_MICROS, () -> passAllOn(since, left));
        } else {
            context.loop().schedule(SETTLE_MICROS, () -> left.complete(null));
        }
    }

    /** Shards that were led together stay together. */
    private void passOn(ReplicaStatus replica) {
        catalog.replicasOf(replica.shard()).stream()
                .filter(node -> isFit(replica, node) && (leaving || !catalog.isAvoided(node)))
                .findFirst()
                .ifPresent(node -> replicas.transferLeadership(replica.shard(), node));
    }

    private void desertIfSlow(ReplicaStatus replica) {
        int leader = replica.leader();
        if (catalog.isAvoided(leader) && !catalog.isAvoided(context.self())) {
            if (DESERTING_TICKS.contains(ticksUnderSlowLeader.merge(replica.shard(), 1, Integer::sum))
                    && replica.members()
                            .hasMajority(node ->
                                    !catalog.isAvoided(node) && context.peers().isReachable(node))) {
                replicas.onPeerLost(leader);
            }
        } else if (leader != Replica.NO_LEADER) {
            ticksUnderSlowLeader.remove(replica.shard());
        }
    }

    private boolean isCopying(int node) {
        return context.loop().nowMicros() < copyingUntil.getOrDefault(node, Long.MIN_VALUE);
    }

    private int preferredFor(Holding holding) {
        return catalog.slowLast(holding.isMoving() ? holding.target() : catalog.leaderFirst(holding))
                .get(0);
    }

    private boolean isFit(ReplicaStatus leader, int node) {
        return leader.members().voters().contains(node)
                && leavingUntil.getOrDefault(node, Long.MIN_VALUE)
                        < context.loop().nowMicros()
                && leader.followers().stream()
                        .anyMatch(follower -> follower.node() == node
                                && follower.trusted()
                                && follower.reachable()
                                && follower.savedIndex() + CLOSE_ENTRIES >= leader.commitIndex());
    }
}
