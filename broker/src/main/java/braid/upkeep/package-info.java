/**
 * Looks after history files: copies them for a replica that is far behind, repairs damaged ones, and has old ones trimmed.
 * All of it is background work between the replicas of a shard.
 *
 * <p>May use: protocol, catalog, history, partition, peer, raft, replication, retention, shard, shard.move.
 */
@NullMarked
package braid.upkeep;

import org.jspecify.annotations.NullMarked;
