/**
 * The time in a shard's stamps, and the dates that they stand for after clocks have been wrong.
 *
 * <p>May use: protocol, catalog, peer, raft, replication, shard.
 */
@NullMarked
package braid.shard.time;

import org.jspecify.annotations.NullMarked;
