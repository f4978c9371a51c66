/**
 * The catalog's services, which {@code Control} puts together on each node. Nothing here is on the data path. The
 * {@code ReplicaReconciler} starts the replicas that the catalog gives this node, and {@code Health} gives the status.
 *
 * <p>May use: protocol, catalog, compaction, config, control.founding, control.settings, control.tables, metadata,
 * peer, placement, raft, recovery, recovery.forced, recovery.restore, recovery.salvage, replication, shard, shard.move,
 * shard.time.
 */
@NullMarked
package braid.control;

import org.jspecify.annotations.NullMarked;
