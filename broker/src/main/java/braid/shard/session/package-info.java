/**
 * What a shard remembers of writers' sessions and of named writers, so that it saves each batch once and in order.
 *
 * <p>May use: protocol, catalog, partition, peer, replication, shard, shard.loss, shard.move, shard.write.
 */
@NullMarked
package braid.shard.session;

import org.jspecify.annotations.NullMarked;
