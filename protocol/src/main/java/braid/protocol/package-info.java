/**
 * The messages between clients and nodes. A client may send any of them to any node.
 *
 * <p>May use: wire, host, model, link.
 */
@NullMarked
package braid.protocol;

import org.jspecify.annotations.NullMarked;
