/**
 * How a node reaches others: links by node id, the way to a shard's leader, and both ends of a subscription under
 * credit. A node reaches itself the same way, so no caller has a local and a remote path.
 *
 * <p>May use: protocol, catalog, config.
 */
@NullMarked
package braid.peer;

import org.jspecify.annotations.NullMarked;
