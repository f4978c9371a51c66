/**
 * Conversations over connections, the same for clients and nodes: the greeting, requests and replies, noticing silence,
 * and the timing of batches. Owned by a loop.
 *
 * <p>May use: wire, host, model.
 */
@NullMarked
package braid.link;

import org.jspecify.annotations.NullMarked;
