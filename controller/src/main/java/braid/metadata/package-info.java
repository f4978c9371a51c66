/**
 * Changes the catalog, and spreads it. On the catalog's leader every change goes through the {@code Editor}.
 * {@code CatalogSync} keeps each node's copy current along the {@code CatalogTree}, down which the {@code Surveyor}
 * also asks the nodes how they are.
 *
 * <p>May use: protocol, catalog, config, peer, raft, replication, shard, shard.loss, shard.write.
 */
@NullMarked
package braid.metadata;

import org.jspecify.annotations.NullMarked;
