/**
 * What a shard's log means: entries become sequence numbers, partition logs and registers, the same on every replica. A
 * leader batches writes into entries; any trusted replica serves watches up to its closed stamp.
 *
 * <p>May use: protocol, catalog, config, history, index, partition, peer, raft, readiness, replication, journal.
 */
@NullMarked
package braid.shard;

import org.jspecify.annotations.NullMarked;
