/**
 * Conversations over connections, the same for clients and nodes: the greeting, requests and replies, noticing
 * silence, and the timing of batches. Owned by a loop. Depends on {@code braid.host}, {@code braid.model} and
 * {@code braid.wire}.
 */
@NullMarked
package braid.link;

import org.jspecify.annotations.NullMarked;
