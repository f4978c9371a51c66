/**
 * A shard's part in moving a range of slots: it ends, and its successors inherit its partitions' ends, its sessions and
 * its registers.
 *
 * <p>May use: protocol, catalog, history, partition, peer, replication, shard, shard.loss, shard.session,
 * shard.subscription, shard.write.
 */
@NullMarked
package braid.shard.move;

import org.jspecify.annotations.NullMarked;
