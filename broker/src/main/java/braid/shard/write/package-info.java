/**
 * A shard leader's write path. The {@code Proposer} checks batches and gathers them into entries, and the {@code
 * WriteGate} shares the path among tables and tokens.
 *
 * <p>May use: protocol, catalog, config, history, partition, peer, raft, replication, shard, shard.loss, shard.move,
 * shard.session, shard.subscription, shard.time.
 */
@NullMarked
package braid.shard.write;

import org.jspecify.annotations.NullMarked;
