/**
 * What a replica does for its readers: it serves each {@code MergerSubscription} up to its closed stamp, paces reads of
 * history, and tells whether retention has removed what a reader asks for.
 *
 * <p>May use: protocol, catalog, history, partition, peer, raft, replication, shard, shard.loss, shard.move,
 * shard.write.
 */
@NullMarked
package braid.shard.subscription;

import org.jspecify.annotations.NullMarked;
