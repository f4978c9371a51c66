/**
 * Merges the changes of a stream's shards into pages, in the one order that every node computes alike. A merger keeps
 * no durable state, so any node can take over from any position.
 *
 * <p>May use: protocol, catalog, compaction, config, peer, shard, shard.move, shard.time.
 */
@NullMarked
package braid.merge;

import org.jspecify.annotations.NullMarked;
