/**
 * Records a start from a backup, and refuses the nodes whose data is of another history.
 *
 * <p>May use: protocol, catalog, config, metadata, peer, placement, recovery, replication, shard, shard.loss, shard.move.
 */
@NullMarked
package braid.recovery.restore;

import org.jspecify.annotations.NullMarked;
