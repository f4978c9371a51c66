/**
 * The cluster's settings, which come from the nodes' files and from an operator's changes.
 *
 * <p>May use: protocol, catalog, config, control.tables, metadata, peer, retention, shard, shard.loss.
 */
@NullMarked
package braid.control.settings;

import org.jspecify.annotations.NullMarked;
