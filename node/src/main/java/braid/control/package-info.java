/**
 * Changes the catalog, and brings each node in line with it. Nothing here is on the data path.
 *
 * <p>On every node, the {@code Joiner} makes it a member, the {@code Spreader} keeps its copy current, the
 * {@code Keeper} and {@code Handover} see to its replicas, and the {@code Lookout} watches its peers. On the catalog's
 * leader, every change goes through the {@link braid.control.Editor}: the {@code Registrar} forms the cluster,
 * {@code Definitions} keeps tables and feeds, the {@code Mover} changes layouts, and the {@code Steward} moves
 * replicas. The {@code Surveyor} and the {@code Rescuer} work without a leader.
 *
 * <p>May use: core, catalog, config, peer, raft, replication, reshape, shard.
 */
@NullMarked
package braid.control;

import org.jspecify.annotations.NullMarked;
