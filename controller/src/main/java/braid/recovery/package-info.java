/**
 * What forced recoveries, restores and salvage share: their messages, the catalog's record of each shard's eras, and
 * the {@code Ids} that keep lost ids out of use.
 *
 * <p>May use: protocol, catalog, metadata, peer, raft, replication, shard, shard.loss, shard.move.
 */
@NullMarked
package braid.recovery;

import org.jspecify.annotations.NullMarked;
