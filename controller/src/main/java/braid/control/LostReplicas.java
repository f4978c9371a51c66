package braid.control;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.CatalogCopy;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.raft.Eras;
import braid.replication.ReplicaStatus;
import braid.shard.RecoveryNote;
import braid.shard.Shards;
import java.util.List;

/**
 * Tells which replicas a restore has given up, on a node that joined after the backup. The restored shards use the same
 * terms and indexes again, so Raft would take those logs for its own.
 */
record LostReplicas(int node, Shards shards, CatalogCopy catalog) {
    /** Returns their shards, going by this node's copy. */
    List<Integer> list() {
        if (catalog.member(node) != null || catalog.wasRemoved(node)) {
            return List.of();
        }
        List<Recovery> setbacks = Recovery.concerning(List.of(Catalog.SHARD), catalog.recoveries());
        Recovery last = setbacks.isEmpty() ? null : setbacks.get(setbacks.size() - 1);
        if (last == null || !last.isRestore()) { // A forced recovery of the catalog can forget a sound node.
            return List.of();
        }
        return shards.replicas().statuses().stream()
                .filter(replica -> isGivenUpBy(last, replica))
                .map(ReplicaStatus::shard)
                .sorted()
                .toList();
    }

    /** Throws if there are any. The copy must be fresh. */
    void requireNone() {
        List<Integer> lost = list();
        if (!lost.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("The cluster was restored from a backup from before this node joined. This node has a history of %s that"
                                    + " the restore gave up, and it is kept. To join again, start it with an empty data folder.")
                            .formatted(Words.shards(lost)));
        }
    }

    /** The {@link ReplicaDisposer} decides on a replica that a forced recovery has left out. */
    private boolean isGivenUpBy(Recovery restore, ReplicaStatus replica) {
        int shard = replica.shard();
        return shard != Catalog.SHARD
                && replica.lastIndex() > 0
                && restore.concerns(shard)
                && Eras.of(replica.term())
                        >= Eras.of(Succession.of(catalog, shard).term())
                && !RecoveryNote.isLoggedIn(requireNonNull(shards.get(shard)), restore);
    }
}
