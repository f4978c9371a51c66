/**
 * Gives the same pages to many subscribers. A client's node relays each stream from the node that merges it; on both,
 * subscribers who are near each other share one {@link braid.fanout.Flow}.
 *
 * <p>May use: protocol, catalog, config, merge, peer, shard.loss.
 */
@NullMarked
package braid.fanout;

import org.jspecify.annotations.NullMarked;
