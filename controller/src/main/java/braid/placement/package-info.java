/**
 * Decides which nodes hold and lead each shard. {@code NodeLifecycle} and {@code SlowCheck} mark nodes, the
 * {@code PlacementPlanner} chooses moves, and the {@code ReplicaAssigner} and {@code LeaderHandover} make them. The
 * {@code Balancer} decides when shards split, merge and move, which the {@code RangeMover} carries out. An {@code Assessment} says how the cluster differs from what is wanted.
 *
 * <p>May use: protocol, catalog, config, metadata, peer, raft, replication, shard.
 */
@NullMarked
package braid.placement;

import org.jspecify.annotations.NullMarked;
