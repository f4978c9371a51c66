/**
 * Keeps each key's latest value for the tables that ask for it, and serves snapshots from them. A shard's leader makes the files
 * in the background, the other replicas copy them, and the shard's registers say which count. None of it is on the write path.
 *
 * <p>May use: protocol, catalog, config, history, latest, partition, peer, raft, replication, shard, shard.loss,
 * shard.move, shard.write.
 */
@NullMarked
package braid.compaction;

import org.jspecify.annotations.NullMarked;
