/**
 * Forced recoveries and restores. {@code ShardRecovery} previews and applies a recovery, and {@code Restores} records
 * a start from a backup. Afterwards the {@code ReplicaDisposer} saves what the cluster lacks of left-out replicas in {@code LostFile}s and deletes them, the
 * {@code ShardFinder}, {@code LostRecoveries} and {@code LostMoves} report what the catalog has lost, and {@code Ids}
 * keeps lost ids out of use.
 *
 * <p>May use: protocol, catalog, history, metadata, partition, peer, placement, raft, replication, shard, upkeep.
 */
@NullMarked
package braid.recovery;

import org.jspecify.annotations.NullMarked;
