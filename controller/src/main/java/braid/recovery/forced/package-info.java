/**
 * Brings back shards, or the catalog, that have lost their majority. {@code ShardRecovery} previews and applies a
 * recovery, and the {@code ShardFinder}, {@code LostRecoveries} and {@code LostMoves} correct a catalog that was
 * recovered from an old copy.
 *
 * <p>May use: protocol, catalog, config, metadata, peer, placement, raft, recovery, recovery.salvage, replication, shard,
 * shard.loss, shard.move.
 */
@NullMarked
package braid.recovery.forced;

import org.jspecify.annotations.NullMarked;
