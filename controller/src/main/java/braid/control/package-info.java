/**
 * Changes the catalog, and brings each node in line with it. Nothing here is on the data path.
 *
 * <ul>
 *   <li>On every node, the {@code Joiner} makes it a member, the {@code Spreader} and the {@code Refresher} keep its copy
 *       current, the {@code ReplicaReconciler}, {@code ReplicaDisposer} and {@code Handover} see to its replicas, and
 *       the {@code FailureDetector} watches its peers.
 *   <li>On the catalog's leader, every change goes through the {@link braid.control.Editor}. The {@code Registrar} forms
 *       the cluster, {@code Definitions} keeps tables and feeds, the {@code Mover} makes layouts and the {@code Pruner}
 *       drops them, {@code Duties} marks nodes, and the {@code ReplicaAssigner} moves replicas.
 *   <li>Without a leader, the {@code Greeter} finds the catalog's replicas, {@code Health} gives the status from what the
 *       {@code Surveyor} gathers, and the {@code ShardRecovery} forces a recovery.
 *   <li>After one, the {@code Lookout} spreads it to nodes that were left out, the {@code ShardFinder},
 *       {@code LostRecoveries} and {@code LostMoves} report what the catalog has lost, and {@code Ids} keeps lost ids out
 *       of use. {@code Forks} keeps apart catalogs that cannot be ordered. {@code Restores} records a start from a backup.
 * </ul>
 *
 * <p>May use: protocol, catalog, config, history, partition, peer, raft, replication, reshape, shard.
 */
@NullMarked
package braid.control;

import org.jspecify.annotations.NullMarked;
