/**
 * Trims history by age and by size. Each replica says what it would have trimmed, and the leader's
 * {@code TrimProposer} puts the trim into the log.
 *
 * <p>May use: protocol, catalog, compaction, config, history, journal, partition, peer, raft, replication, shard,
 * shard.loss, shard.move, shard.subscription, shard.write.
 */
@NullMarked
package braid.retention;

import org.jspecify.annotations.NullMarked;
