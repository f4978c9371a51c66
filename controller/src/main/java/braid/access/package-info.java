/**
 * Decides who a client is and what it may ask. Every message passes here: the frontends come with their callers'
 * tokens. A group's coordinator also checks a token against the group. That a link which speaks as a node is one, the network has made sure before.
 *
 * <p>May use: protocol, catalog, metadata, peer, source.
 */
@NullMarked
package braid.access;

import org.jspecify.annotations.NullMarked;
