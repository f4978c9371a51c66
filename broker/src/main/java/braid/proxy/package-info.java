/**
 * Takes the batches of many writers and passes them to the shards' leaders in one message a tick, and the answers back
 * likewise. A proxy keeps nothing that matters: after any doubt the writer sends again. It also says which nodes
 * clients had best use, for writing and for reading.
 *
 * <p>May use: protocol, catalog, config, peer, shard.
 */
@NullMarked
package braid.proxy;

import org.jspecify.annotations.NullMarked;
