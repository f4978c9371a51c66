/**
 * Lets releases run side by side. Nodes use only the formats of the cluster's version, which an operator raises once all speak a newer one.
 *
 * <p>May use: protocol, catalog, metadata, peer, replication, shard.
 */
@NullMarked
package braid.upgrade;

import org.jspecify.annotations.NullMarked;
