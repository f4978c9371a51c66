/**
 * Notices that a log has gone back in a restore or a forced recovery. The {@code LossJudge} then says whether what a
 * client has written or read has survived.
 *
 * <p>May use: protocol, catalog, config, history, partition, peer, raft, readiness, replication, shard, shard.move,
 * shard.session, shard.time, shard.write.
 */
@NullMarked
package braid.shard.loss;

import org.jspecify.annotations.NullMarked;
