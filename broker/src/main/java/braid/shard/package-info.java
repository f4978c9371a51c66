/**
 * What a shard's log means: entries become sequence numbers, partition logs and registers, the same on every replica. A
 * {@code Shard} is one replica, and {@code Shards} holds those of a node.
 *
 * <p>May use: protocol, catalog, config, history, journal, partition, peer, raft, replication, shard.loss, shard.move,
 * shard.session, shard.subscription, shard.time, shard.write.
 */
@NullMarked
package braid.shard;

import org.jspecify.annotations.NullMarked;
