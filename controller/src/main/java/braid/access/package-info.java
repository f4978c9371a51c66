/**
 * Decides who a client is and what it may ask. This is the only place where rights are enforced: the frontends come
 * here with their callers' tokens. That a link which speaks as a node is one, the network has made sure before.
 *
 * <p>May use: protocol, catalog, control, peer.
 */
@NullMarked
package braid.access;

import org.jspecify.annotations.NullMarked;
