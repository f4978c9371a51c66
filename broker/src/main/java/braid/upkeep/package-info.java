/**
 * Looks after history files: copies them for a replica that is far behind, repairs damaged ones, and trims old ones.
 * All of it is background work between the replicas of a shard.
 *
 * <p>May use: protocol, catalog, config, history, partition, peer, raft, replication, shard, journal.
 */
@NullMarked
package braid.upkeep;

import org.jspecify.annotations.NullMarked;
