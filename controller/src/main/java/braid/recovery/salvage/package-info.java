/**
 * Deletes the replicas that have moved away or that a recovery has left out. What the cluster lacks of them is first
 * saved in {@code LostFile}s.
 *
 * <p>May use: protocol, catalog, compaction, history, metadata, partition, peer, raft, recovery, replication, shard, shard.loss,
 * shard.session, source, upkeep.
 */
@NullMarked
package braid.recovery.salvage;

import org.jspecify.annotations.NullMarked;
