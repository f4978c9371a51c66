package braid.control;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema.Holding;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.raft.Raft;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import java.util.List;

/**
 * Checks the logs that start with this node as their only voter against the catalog. The whole folder may be from before the
 * cluster grew, which nothing in it shows. So they wait until the {@link Founders} have been asked for a newer copy.
 */
final class OnlyVoterCheck {
    private final NodeContext context;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Founders founders;

    OnlyVoterCheck(NodeContext context, Replicas replicas, CatalogCopy catalog, Founders founders) {
        this.context = context;
        this.replicas = replicas;
        this.catalog = catalog;
        this.founders = founders;
    }

    /** Must run in the turn of the loop that opened the replicas. */
    void start() {
        List<Integer> shards = unsettled(replicas.shards());
        shards.forEach(replicas::awaitWitnesses);
        check(shards);
    }

    private void check(List<Integer> shards) {
        // An operator who names a restore means the folder to be old. Its record may be in a log that has yet to be
        // applied.
        if (founders.doubt() == null || catalog.hasNamedRestore()) {
            shards.forEach(this::compare);
        }
        if (!shards.isEmpty()) {
            context.loop().schedule(Raft.TICK_MICROS, () -> check(unsettled(shards)));
        }
    }

    private List<Integer> unsettled(List<Integer> shards) {
        return replicas.statuses().stream()
                .filter(replica -> !replica.trusted() && replica.members().isOnlyVoter(context.self()))
                .map(ReplicaStatus::shard)
                .filter(shards::contains)
                .toList();
    }

    private void compare(int shard) {
        Holding holding = catalog.holding(shard);
        if (holding != null && hasGrown(holding)) {
            replicas.markOutgrown(shard);
        }
        replicas.nameWitnesses(shard, holding == null ? List.of() : holding.nodes());
    }

    /** During a move, and after a forced recovery, the catalog also names nodes that have yet to become voters. */
    private boolean hasGrown(Holding holding) {
        return !holding.isMoving()
                && !holding.replicas().equals(List.of(context.self()))
                && catalog.recoveries().stream().noneMatch(each -> !each.isRestore() && each.shard() == holding.shard())
                && replicas.statuses().stream()
                        .noneMatch(own -> own.shard() == holding.shard() && Eras.of(own.term()) != 0);
    }
}
