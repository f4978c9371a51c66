package braid.placement;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Member;
import braid.peer.NodeContext;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import java.util.List;

/**
 * Says whether leaderships and clients should come back to this node, or move to it. One that copies history or applies a backlog
 * has no disk or time to spare for them, so it first must have kept up with all its shards for a second.
 */
public final class Fitness {
    private static final long LOOK_MICROS = 200_000;
    private static final int STEADY_LOOKS = 5;

    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private int steadyLooks;
    private long lookedAt;
    private long led;

    public Fitness(NodeContext context, Replicas replicas, CatalogCopy catalog) {
        this.catalog = catalog;
        this.context = context;
        this.replicas = replicas;
    }

    public void start() {
        context.peers().links().setWantsWork(false);
        context.loop().every(LOOK_MICROS, this::look);
    }

    private void look() {

        long now = context.loop().nowMicros();
        List<ReplicaStatus> all = replicas.statuses();
        long ledBefore = led;
        led = all.stream().filter(replica -> replica.leader() == context.self()).count();
        boolean wasAway = now - lookedAt > STEADY_LOOKS * LOOK_MICROS || (led == 0 && ledBefore > 0);
        lookedAt = now;
        boolean keepsUp = all.stream()
                .filter(replica -> catalog.replicasOf(replica.shard()).contains(context.self()))
                .allMatch(replica -> replica.trusted() && replica.inTouch());
        steadyLooks = keepsUp && !wasAway ? Math.min(steadyLooks + 1, STEADY_LOOKS) : 0;
        Member own = catalog.member(context.self());
        boolean isWanted = own != null && own.duty() != Duty.DRAINING && !catalog.isAvoided(context.self());
        context.peers().links().setWantsWork(isWanted && steadyLooks == STEADY_LOOKS);
    }
}
